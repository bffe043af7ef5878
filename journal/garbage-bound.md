# Bounding the garbage of the stores

## Problem

[Six nodes](peak-season.md#twenty-kills-on-full-disks) lost 0.2 GB of free space a minute until their disks were full. The target is a level use of under 1.5 times the live state, at 6 KB of writes per message or less.

The rate of compaction followed only the number of sorted runs. At 30,000 messages/s, [a store gathered 19 runs of 35 MB](tail-at-five-million.md#who-writes) before it rewrote 500 MB. So the merges were cheap only because each store reached 2.3 times its live size.
A short disk started more compactions, but did not raise their rate until the node was about to refuse work.

My first guess, that all of the loss was garbage, was wrong. The live state itself grows long after the first messages expire. An expired message stays until its key's next publication, and events and idempotency keys stay for an hour.
In a run of 24 minutes with a TTL of 5, the tables grew by 95 MiB a minute at the end of the TTL, by 40 after 9 minutes, and by 9 after 15. With 16 million instances per node, a key waits 43 minutes for its next message. The shares of the two causes in that first run are not known.

## The trade-off

Let r be the ratio of garbage to live records on a node. Under a steady load, each flushed byte makes one byte garbage. If the stores take turns, each is compacted at about 2r, so merges write 1/(2r) bytes per flushed byte.
If all are compacted together, the same peak costs twice as much. So the node compacts one store, that with the highest ratio, whenever the sum exceeds its bound. That staggers them without a schedule.

The oldest run has the live size of its last compaction, so the newer runs measure the garbage without any sampling. While the state grows they overstate it, and the rule then writes 1 + 1/(2r) per byte.

`shipment` on 16 partitions, scaled down to 4,500 to 7,500 messages/s, 200,000 to 500,000 instances, a TTL of 5 minutes and 128 MiB of `state-memory`. One run each.

| Bound | Merged per flushed byte | Tables against live records |
| --- | --- | --- |
| None, at full size | 0.9 | About 1.7, by calculation |
| None, at this size, where the minimum rate is five times as generous | 1.4 | 1.42 at the end, while the state grew |
| **3/8** | 1.4 | 1.35, and 1.42 at the peak |
| 1/3 | 1.6 | 1.29 at the end, while the state grew |
| 0.15 | 3.1 | 1.14 at the end, while the state grew |

The peak includes the copy of the store that is being compacted. With 4 stores on a node that is a quarter of the state, if the disk has room for it.
**The aim of 1.25 is missed on purpose**: it would add over 2 KB per message on three replicas.

## The rate

It is a multiple of the flush rate: 1 + 1/r for reading and writing the stores, and 2 for one smaller merge. A constant multiple is stable, since a late store frees more per byte. On a short disk, r is the spare space instead.
Feedback from the garbage alone was not built. A new store has a ratio far above the bound, and would be merged [without a limit](bugs/unpaced-merges.md).

With enough rate, the old rules would merge each store's first 8 runs, shortly before a full compaction rewrites them. A store now skips that if its full compaction is due by 20 runs. A larger store merges at 8, as before, so its lookups and scans pass as few runs for most of its cycle.

## The log

[A compaction's temporary space evicted it](bugs/full-disk-shortens-the-log-below-a-restart.md).

## Result

Three nodes on ext4 disks of their own, 7,500 messages/s and 300,000 instances, on five busy cores. Each kill had a start after 3 s. One run each, with no violation.

| | Before | These rules, without compression | All changes |
| --- | --- | --- | --- |
| Disk, and `min-free-disk`, MiB | 2,100; 256 | The same | 2,700, the sizing rule; 256 |
| Partitions; minutes; kills | 8; 8; 6 | The same | 16; 24; 20 |
| Log's files after 3, 6 and 7.5 minutes, MiB | 218, 156, 156 | 406, 312, 250 | 352 to 384 throughout |
| Lines about snapshots in the nodes' logs | 300 | 46, all after the sixth kill | **0** |
| Tables, MiB | 1,341 after 7.5 minutes | 1,293 | 1,063, 1,125 and 1,181 after 10, 15 and 22 minutes |

The small disks had room for only about 1.2 times the live state at the end, and merges wrote 6 KB per message in both runs. That is the price of so little room, as 1/(2r) predicts.
The last run's growth of 9 MiB a minute fits the events and idempotency keys, which were 29% of its records' bytes and would have begun to expire after an hour. It refused 5,306 of 10.8 million messages as overload, on cores that it shared with builds.

## What stands in the way of fewer writes

That run wrote 510 bytes per message and replica in flushes and 730 in merges. With 740 in the log at the full rate, by calculation, three replicas write **5.9 KB**, to which the index adds. Before, they wrote 9.9 KB at full size, with twice the garbage.

| Idea | Evidence |
| --- | --- |
| A separate run for records that never change | By calculation they are 35% of the live state, and skipping them would save a quarter of the merges, or 0.5 KB per message. A merge has one output level, so sorting records by age needs merges that read newer runs without replacing them, and a sampled estimate of each run's garbage. Not built |
| Leave the newest runs out of a full compaction | By calculation 16% of the merges. It needs the same two parts. Not built |
| Drop the deletions of short-lived records in the flush | All deletions are a third of a flush's entries, but about 3% of its bytes. Not built |
| More spare log segments | Zeroing took 580 to 1,000 bytes per message and replica only while compactions made the log shrink and grow. With a stable log it is under 20 |
