# Backup and restore

## Problem

A lost majority or a bad command lost everything. A backup must be one consistent state of all groups, taken while they commit, move slots and
fail over, and it must restore into a cluster of another shape. The [checkpoint number](checkpoint-number.md) defines the cuts. What was missing was
a way to get each partition's state at one, and into other partitions.

## What a backup holds

| Option | Verdict |
| --- | --- |
| RocksDB's files and the Raft log, as first designed and [half built](archive.md) | Rejected. A restore must rebuild every source partition in a scratch store, on one machine with the disk for it, and then stream the slots. The format ties backups to a RocksDB release, and the log needs a new retention rule in Raft. Its one gain, skipping unchanged files, is lost under load, where compaction rewrites whole stores |
| A snapshot exactly at the cut | Rejected. The next number can arrive with any request, before the metadata that announces the backup, so a partition would need a snapshot at every checkpoint. Each flushes its write buffer |
| **Records in key order from a snapshot, and the committed mutations since** | Chosen. It is what a slot move does. A new partition reads only the objects of its slots, straight from the store, and all partitions load in parallel. Raft is unchanged |

Objects are named per backup instead of by their digests. Shared chunks made retention a garbage collection that races with running backups; now it deletes a directory.

Values keep their stored form, so neither side decompresses them on an event loop. Zstandard at level 1 over each object still gives 224 MB for 595 MB, because the
values are compressed one by one. It runs on the archive's threads, which used 6 ms per MB with the digests and the writes. A whole backup took 14 ms of CPU time per MB.
The first default rate of 48 MiB/s was therefore two thirds of a core, and is now 24.

## Who copies

A replica could copy whatever its role, from the writes of its store, and would survive a change of leader. But it needs its own assignment and reports.
The leader has both, and a commit listener. Its price is that a failover repeats that partition's snapshot, and the return of the leadership does so again.
The other partitions only extend their logs, because the cut is chosen last.

## Rules of the cut

| Rule | Patch |
| --- | --- |
| A partition is its snapshot and the mutations up to its last entry with the cut's number, with the directory of that entry | `backup-log`, `backup-cut-end`, `backup-directory` |
| The snapshot is not later than the cut. A new leader's can be, and then the cut is replaced | `backup-base-in-cut` |
| A cut is replaced if one of its partitions retires before it has delivered. So no backup depends on a partition's end | `backup-retired-partition` |
| Nothing is reclaimed from the cut until the deployments are stored | `backup-reclamation` |
| A partition that retains definitions stores them | `backup-retained-definitions` |
| A slot comes from the owner or the released copy with the highest epoch, and only from that | `restore-released-copy`, `restore-owner-first`, `restore-slot-filter` |
| The new cluster is empty, and its purge watermark starts again | `restore-empty-check`, `restore-watermark` |
| Keys and checkpoints continue from the time, and no slot's time goes back | `restore-key-counter`, `restore-key-blocks`, `restore-definition-keys`, `restore-checkpoint`, `restore-slot-time` |

Four of the first 17 patches survived their tests or ran into a timeout. I had expected a request that brings the next number to share its entry with that number, but the header's write is
proposed first; the test now writes every 200 µs. A new cluster had raised its own checkpoint past the old one's by waiting. The clipping of range deletions matters only for adjacent
slots in one order of the partitions, and has a unit test instead.

## Restoring

The design made the archive the source of a handoff. That needs a sender, acknowledgements and epochs, for slots that the new partitions own already. Instead each stops
serving, and appends the records to its own log with its position. The pause is in the header, with the restore's id, because a new leader with stale metadata would otherwise serve
half a restore, or load a finished one again.

A partition first made one call at a time. Seeds with objects of 3 KB and a store latency of up to 700 ms wrote their logs faster than they could store them, and their restores
ran into the test's timeout. S3 has the same limit at a larger scale, so a partition now overlaps up to 8 uploads of its log, checks or downloads.

Every object is read twice. Without the first pass, a damaged file would leave a cluster that holds part of a backup and can only be erased. It took 2 of 15 s.

The time since the backup is a [downtime that nothing has measured](verified-downtime.md), and `restore finish` is the operator's confirmation. The uptime offsets
describe the old machines, so only slots' records, and from the headers only counters and time offsets, are taken.

## Keys

The old cluster gave out keys after the cut, and the same backup can be restored twice. A margin above the backup's counter fails the second case: both restores start at the same key.
So the counter is the time since 2024, at 2^19 a second, which lasts until 2054. An instance takes up to 128 counters, hence the limit of 4,000 instances a second per restored partition.

The design added 2^20 to the keys of definitions, which has the same flaw, and their 28 bits have no room for a time. But a counter below 2^28 is unused in every slot, so the slot's 14 bits
take the high part of the time.

The rate is now enforced, and a point can reveal a wrong clock: see [the bug](bugs/second-restore-reuses-keys.md).

Raising the counter was not enough: [instances hold reserved keys](bugs/restored-instances-reuse-job-keys.md).

I first refused a finish at a time before the backup's. One wrong clock at the backup would then have blocked its restore for as long as the error. Times now come from the voters' agreed clock,
and only one outside 2024 to 2054 is refused.

## Tests

`RandomBackupTest` needs clients whose knowledge matches the cut. From the first message with a cut on, their calls still run but get no result, so the source changes after the cut
while all that they know is in it. They then move to the restored cluster and finish their cases, with every existing check. `RestoreOracle` also compares the restored records with
copies of the source's stores, which it takes from the applied entries.

The simulator's store needs no directory, so only the first real run showed that the first backup looked for its manifest before it had created the directory. A stopped S3 server failed a backup after 60 s,
with no failed call in 48,000, but the failure named no cause, because no call had returned. A call that takes 20 s is now reported.

## Cost without a backup

A few field reads per partition and tick, and one per call in the gateway. The header and the metadata get no byte until the first backup, and an idle cluster writes no further entry (`CheckpointTest`).
The restore was first measured on three shared cores, at 2.5 million instances a minute, where compilers took 7 of one node's first 24 s of CPU time.

## For the log archive and the standby

These were the notes before [the archive](log-archive.md) and [the standby](standby.md) were built. Neither uses `LogUpload`.

- `LogUpload` already ends its objects where the checkpoint rises, and knows the header and the directory there. An archive stores those with each object, and never closes the upload.
- Across a failover it must continue from the Raft log, or take a new base. The first needs the index in each object, and a bound in the log's retention.
- A cut can no longer be replaced then, so a partition must store its end before it retires, and deployments must be stored as they commit.
- `RestorePlan` takes a slot from one partition for the whole log. That holds for any single cut, so a restore to a point in time needs only another manifest. A standby must follow slots between partitions.
- A standby is a restore that stays in `LOADING`, and `SlotLoader`'s position is what it would commit.

## At 5 million instances

[The figures](../docs/backup.md#speed) are from 13 minutes on 16 cores of a machine whose other cores and only disk were shared, so there was no second attempt.

**The restore reaches 4.9 and 5.4 million instances a minute, against a target of 4 and an aim of 15.** The 2.5 of the first measurement was three nodes on three cores; one node on those cores restores 8 million a minute.
A profile of one million was flat: per node 3.0 s in the state writer, 3.2 s on the loops, 2.2 s in flushes, 1.5 s on the archive's threads, and 3.8 s in the compilers. From that I expected 18 million a minute on 12 cores.

| Limit for 3 x 4 cores | Instances a minute |
| --- | --- |
| CPU: 245 s for 5 million, on 12 cores | 14.7 million |
| The one disk: 98% busy at 1.34 GB/s, which is about 3.6 bytes written per byte of each replica | 5.4 million |
| A disk like that for each node | 16 million |

The log, the flush and compactions each write the records, although they arrive sorted. Building table files from the objects and adding them on each replica would write them once, and skip the write buffer too.
That needs a new kind of log entry, and was not built. The only change here moved the serialization of entries off the event loop; its gain was not measured alone.

**The p99 during a backup misses its target of +25%:** 239 ms after a window of 73, and 80 after one of 45. The windows without a backup varied from 45 to 73 ms. The second backup cost about one core in all, as designed.
It also wrote and synced its objects on the disk of all three logs, which a real location does not share. The windows with the archive (170 ms) and the standby (498 ms) followed bursts of writes to that disk:
a backup at 200 MiB/s per node, and the standby's load. I suspect the disk in all three, and have not shown it. The next measurement needs a location on another device.

**With the location in memory, on a quiet machine, the backup no longer shows in the p99:** 44 ms after a window of 57, and 31 after one of 36. The backup's code was the same. The falling series is probably the cluster
settling after its population, so the fair comparison is each backup with the mean of its neighbours: 44 against 47. The second has no later neighbour. It cost 55 µs per message, or 0.8 cores in all.
The machine, the build and the device changed together, so the disk is still only the likely cause of the first result. Each window was the first 30 s of a backup, and so has the snapshots but not the cut.

The run had 13 minutes, of which the population took 4. It ended after the standby had loaded, so the standby's lag, the promotion and the idle restore were not measured again.

**Without an archive,** `LeaderBenchmark 150 15` allocated 23,605 to 24,026 bytes per message before the archive's commit, and 23,743 to 24,091 after it, in three pairs. Its times, 37 to 55 and 45 to 72 µs, were noise on shared cores.
