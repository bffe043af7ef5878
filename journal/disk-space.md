# Disk space for compactions and slot moves

## Problem

- A resize that was accepted at 57 to 66% full made every node exit, at every start. Its check subtracted the departing slots, which
  stay on disk until a compaction, and no move looked at free space.
- A node that had filled up still refused work 13 minutes after all instances were cancelled: only eight sorted runs triggered a
  compaction, and refused work causes no flush.
- A full universal compaction writes a second copy of a store, whether or not it fits.
- Back-pressure ended for good after one failed compaction, because it read a cumulative error counter.

## Who schedules compactions

| Option | Result |
| --- | --- |
| `SstFileManager` with a space limit | By RocksDB's documentation it cancels a compaction that does not fit, and makes none smaller. Not run |
| Turn automatic compaction off when space is short | Two mechanisms, and each switch rewrites the options of all column families. Not run |
| Leveled compaction | Small steps by nature, but 23% more CPU per put ([RocksDB layout](rocksdb-layout.md)) |
| **`CompactFiles` with our own policy** | The same rules as before, plus reservations. An error arrives with its store |

`StateStoreBenchmark` (128 MiB, 2 groups, 1.5 million instances, 2 million messages), alternating, on a shared and busy machine:

| us per message | RocksDB's scheduler | Ours |
| --- | --- | --- |
| Compaction, with scheduling | 9.5, 10.8, 9.9 | 10.6, 11.1, 9.6 |
| Get | 10.5, 10.6, 11.6 | 10.7, 11.6, 10.2 |
| Peak disk, MiB | 1,212, 1,212, 1,265 | 1,238, 1,256, 1,301 |

## Compacting without a second copy

A step merges some files of one run with the files that they overlap in the next. `CompactFiles` cuts outputs only by size, and
a few hundred deletions fit one block however much of the store they span. So all outputs are also cut every 256 slots. A range
deletion cannot be cut at all; its step reserves only the inputs that still have a live record. If that estimate is wrong, or
another program fills the disk, the compactions are aborted.

One formula replaces a "nearly full" mode: garbage may take twice as much as the space above `min-free-disk`. It approaches zero as
the disk fills, so a waiting move or a refusing node always gets all reclaimable space. The first version let moves keep a further
tenth of the disk free, which the nodes did not know of; a resize could have waited for garbage that they tolerated.

Wrong guesses, each seen on three nodes with 1,200 MiB of tmpfs:

- At the lowest rate limit, 4 to 8 partitions at 73% full took 164 s, mostly waiting. With four times the rate it took 45 s.
- At the lowest CPU priority and a load average of 100, little came back in a minute. Urgent compactions now have normal priority.
- Merging from the oldest run upward rewrote the whole store once per run before the newest deletions applied, so nothing came back for
  45 s after all instances were cancelled. A pass now starts with the newest run.

The first factor was a half, and any compaction that it triggered got the higher rate. On three machines with 20 million instances
(14 GB of state, 9 GB free) that was a regression: compaction took 1.1 to 1.6 cores instead of about 0.3, and capacity fell from 35,000 to 26,000
messages/s. The formula tolerated 28% there, including an estimate of deletions, so it fired before the merge policy did. Small test disks had
hidden that, since they were meant to be short of space. Now it first matters when the free space is 15% of the state, and only a node near
`min-free-disk` raises the rate and the priority.

That regression had a second cause, which a test of the first exposed: with `skip_stats_update_on_db_open`, tables report no entries after a
restart. The deletions of the first flushes were then divided by those flushes' own records, and every store looked mostly deleted.

Write buffers are disk use that no measurement shows, up to 512 MiB. They now shrink with the free space.

## Slot moves

A follower cannot refuse a committed entry, so the control leader reserves three times a move's size on each node of its target,
and shrinks the move to fit. Pausing a move on a nearly full disk was rejected: its RocksDB snapshot would keep the deleted
records of all stores. The move is cancelled, and planned again later.

Sizes are the mean per slot. One slot that alone exceeds the free space is copied and cancelled repeatedly, until the resize is cancelled. [Fixed later](bugs/oversized-slot.md).

Three nodes on 1,200 MiB each, 66 to 71% full, `min-free-disk` 100 MiB, on a busy machine: a node that had missed more than the log
was ready after 28 s, 4 to 8 partitions took 36 s, and 8 to 2 took 43 s. The peak was 1,054 MiB, and no node exited. A cluster that the first
release had left exiting in a resize (80% full, 7 exits) finished it once 100 MiB of 900 were freed on each node.

## Sizing

The rule's 550 bytes are the size after the creations, its 250 bytes the rest of the lowest size in the steady state, and 1.7 the ratio of the
peak to that, all from one run. As a check, it gives 25 GB for 20 million instances at 19,800 messages/s, where the first release had 22 GB after 35 minutes.

With compressed values, a run of 25 minutes peaked at 505 MiB where the rule gave 420, so it was fitted again: 700 bytes, 260 bytes and 1.8. The 20-million
population took 13 to 14 GB after its creation, which agrees with the 700 bytes.

## Column families

Each creation or removal rewrites the options of all column families, so 256 took 19 s, on the pool that timers' scans need.
Concurrent calls now share one rewrite, on a pool of their own. During a resize of one node from 4 to 256 partitions, the slowest 1 s timer
took 1.16 s (25 s before), and the slowest deployment 0.35 s.
