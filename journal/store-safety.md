# Leases, selection and deletion on a store that fails

## Problem

An independent test of 0.4.0 found no restored point with a wrong state, but ten ways to lose data in the code that fences, selects and deletes. Each has a file in `bugs/`.

## The lease

| Option | Verdict |
| --- | --- |
| Each node renews by a conditional write that the fence excludes | It needs no fresh read. But 48 nodes would contend for one sequence of names, or the standby would have to close 48. A full store would stop the primary, and an empty mount point takes such a write too. Not built |
| Normalize the spelling of locations | A symbolic link, a second endpoint and an empty mount point all defeat it |
| Refuse a move while the old store is down | The control leader answers requests without a call of the store, and the outage can begin after its check |
| **Reads, at a store with an identity, until the withdrawal is stored** | Chosen. It needs a store whose reads are current, which `DirectoryStore` obtains from NFS by opening the directories |

`models/lease.py` searches all interleavings of outages, empty mount points, a move, slow reads and cached absences. The design is safe in its 3,162 states, and each of five rules has a counterexample without it:
the former store's lease, the read of the fence after the withdrawal, the identity, the revalidation, and counting from the start of a read. I wrote the model after the code, and it changed nothing.
It has one node. Reading the code for several showed a sixth rule: a new partition leader whose node has not heard of a move would renew at the old store. It now needs metadata as new as its header was.
That stops a partition whose new leader missed the last checkpoint before the control group lost its quorum. A field in the header for the last move would be exact.

A fenced primary's heartbeat tells a standby that waiting will lose nothing. At first the control leader wrote it whenever it reached the store. `StandbyTest` has a primary whose control leader hears from no node,
and that promotion never ended. So the heartbeat needs a partition's report.

## Selection

| Option | Verdict |
| --- | --- |
| The newest point of any related cluster | A drill that runs for longer than production wins |
| Accept a fork if the abandoned cluster had stopped before the restore | It spares `--backup` after a deliberate step back. But without an archive nothing shows when a cluster stopped, and a restore for an investigation looks the same |
| **Refuse every fork that no fence has decided** | Chosen. The refusal prints the options for each branch |

One case stays undecidable: production without an archive has written nothing since the backup that the drill restored. The drill's history then contains all that the store has of production.

An expiry could record where it ended, but 0.4.0's did not, and a full store takes no write. It always ends at a later backup's first record, so that is the test.

## A standby's point

Partitions load independently and cannot go back, so a point with one unreadable file leaves no consistent state.

| Option | Verdict |
| --- | --- |
| Each partition checks ahead, and the point advances to the least report | It spreads the reads, but needs a second point in the metadata and a feature level, and adds a round of reports to the lag. Not built |
| Partitions keep checked objects until the point reaches them | It closes the window between check and load, but a backup does not fit in memory |
| **The control leader reads each file first, 64 at a time** | Chosen. It changes no message, so it also works at level 4. One node reads the whole log and each replacing backup, which was not measured at full size |

A file that expires between check and load implies a newer backup, which replaces the point. One that is damaged in that window, with the primary gone, still leaves a standby that cannot be promoted; `StandbyDamageTest` has that as an expected failure.

## Deletion

A backup replaces others once the store lists all its files. Reading them back would double a backup's traffic, and would not cover later damage either.
A tombstone under the manifest's name would make a cancellation atomic, but 0.4.0 would list it as an invalid backup, and a full store takes none. So the writer checks after its write, and the cleaner deletes the manifest after the objects.

## Tests

`RandomStoreFaultTest` fails in 71 of 400 seeds without these changes. With the first version of them it failed in 11 of 600, for two causes that no earlier test had shown: [a damaged newest record](bugs/damaged-newest-record-stops-archive.md) and
[an object in an empty mount point](bugs/record-lists-object-of-empty-mount-point.md). Its clusters have one node each.

A store that answers from a cache at the level of `ObjectStore` would only show that the lease needs current reads. One variant therefore runs the reads of `DirectoryStore` itself over a model of an NFS client's cache, one per process.
Its listings are current. The first run passed 1,999 of 2,000 seeds, and [the other](bugs/fenced-primary-expires-log.md) fails without the cache too.
