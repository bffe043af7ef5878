# The cost of the default history

## Problem

The default level may cost 10% of the CPU per message: 15 us at the required 150 us, and 10 us at the aim of 100. [The index](history-store.md) alone had taken 10 to 13.

## The engine

`ShipmentBenchmark 800`, the last three of eight rounds, with a load average of 50 to 75 on 32 cores. The times are noise at that load; the counts are exact.

| Level | Pages per message | Bytes of their values | Allocation | us |
| --- | --- | --- | --- | --- |
| Off | 0 | 0 | 16.1 to 16.2 KB | 23.8, 22.6, 25.5 |
| **`instances`** | 0.29 | 21 | 16.6 to 16.7 KB | 22.9, 19.1, 20.1 |
| `elements` | 1.16 | 446 | 20.1 to 20.2 KB | 31.8, 25.4, 31.7 |
| `variables` | 1.16 | 754 | | |

A message that returns to its element writes no page. Most pages are the two of each notification job. Each is a put on three replicas, which I estimate at 4 to 5 us per message in all.

The design had measured 88 bytes at `elements`, with element indexes and relative keys. Pages hold the public events instead, with ids, names and types as text, so that reading needs no definition and the
reclamation of deleted ones need not wait for pages. That is five times as much before compression. If `elements` must ever run at full load, start there.

## The index

`IndexBenchmark`, 300,000 instances, us of CPU per message in warm runs.

| Change | Runs | Kept |
| --- | --- | --- |
| Before: batches of 500 ms | 10.4, 11.1, 10.9 | |
| Batches of 1 s, measured earlier at a load average of 30 to 50 | 7.9, 8.1, 8.9 | Yes: the linger is 900 ms |
| Also summing an instance's deltas before reading its rows, at a load average of 45 | 7.3; 8.5, 9.2, 8.5, 8.5 | Yes, because it reads fewer rows. Its gain is within the noise |
| The same, paced in real time, the writer's thread alone | 7.9, 7.9, 8.1 | |
| A checkpoint of SQLite's log every 8 MiB instead of 128 | 9.5, 9.2, 9.9 | No |

The longer linger had to come from elsewhere, since a change must show within 1.5 s. The reader at first passed pages on at its next tick, up to 200 ms after their arrival. It now passes them on at once.

The smaller checkpoint was meant to protect the Raft log's fsyncs from bursts. A probe beside the index could not tell: its p99 was 24, 92 and 88 ms without any index, and 36, 90 and 90 ms with it. **That effect is still unmeasured.**

## Result

About 8 us on one node and an estimated 4 to 5 on the replicas: under the budget at 150 us per message, and probably over it at 100. A real cluster on my three cores never left its warm-up, so it gave no sum.
Its index's thread took 6.4 us of 361 per offered message.
A single node at 4,812 messages/s with 10,000 live instances gave 7.0, 7.3, 7.6 and 6.7 us of 200 to 218, in four windows of 20 s.

Two profiles showed 150 us at that rate. Both were of a plain `local start`, and so of the level `elements`.

## Waiting for the ends of short jobs

A job that begins in one batch and ends in the next changes rows twice; within one batch it changes none. With batches of 900 ms, about 19% of the jobs span two.

| Option | Outcome |
| --- | --- |
| Commit only when a search arrives | The first search would wait for up to a second |
| Keep the tokens of a batch's last 300 ms in one row | A second format for the same state, and those tokens show a second later |
| **Leave the last 600 ms unwritten, except the events of instances that the batch has anyway** | No event waits over 1 s, and about 5% of the jobs span two batches. The positions per slot already allow any prefix of each slot |

`IndexBenchmark` with 1.5 million instances, alternating in one process on a busy machine, the writer's thread:

| Linger; minimum age | us per message | Bytes allocated | Bytes written |
| --- | --- | --- | --- |
| 900 ms; none | 9.0, 10.0, 11.2, 8.3 | 1,070 | 1,880 to 2,160 |
| **1,000; 600** | 8.4, 8.5, 8.6, 7.9 | 900 | 1,740 to 1,980 |
| 1,100; 400 | 9.2, 9.0, 8.2, 7.8 | 900 | 1,750 to 2,070 |

I had expected 30%, and got 13. With 50,000 instances it gains nothing (5.7 against 5.9), because more commits write the same few pages more often.

The writer allocates about 1 KB per message, also in a running cluster, and not the 13 to 18 KB of [an earlier profile](leader-cost.md#with-history). SQLite's driver creates a capturing lambda for each value that it reads, which was 3% of
the writer's samples, so the packaging now compiles those too.

## Checkpoints stalled the Raft log

The effect that the probe above could not show is real. A C program wrote and synced a file while a second thread did what the Raft log does, on the same virtual disk, three times:

| The other writer | Longest fsync of the log, ms |
| --- | --- |
| 100 MB in sequence and one sync, like SQLite's log before a checkpoint | 87, 116, 93 |
| 100 MB of random pages and one sync, like the checkpoint | 15, 11, 52 |
| The same in ten parts | 16, 13, 12 |

The disk was not quiet: with the program idle, the probe also waited about 110 ms, while an `IndexBenchmark` with the old setting ran. At scale 1 the index filled 128 MiB every 3 to 6 s, so
the disk stalled for 2 to 3% of the time, which is enough to set a p99. A checkpoint now follows every 8 MiB. That costs about 1.5 us per message with a small population, whose pages were written once for many commits.

## On against off

Three nodes of 3 cores at scale 1 with 200,000 live, alternating on a busy machine, windows of 25 s, before the two changes above: 149, 145 and 142 us per message at `instances`, and 126, 144 and 128 with the history off.
That is **+13% in the median, so the target of 10% is missed**, with runs that overlap. The index's thread took 6.7 to 7.3 us, the frames of events on the loops 3.4, and the replicas about 1.5.
One run each of the old and the new settings gave 6.3 and 7.7 us for that thread: at this population, the short checkpoints cost more than the waiting gains. Their effect on p99 could not be measured on that disk.

## What would come next

Creating and ending an instance dirties about 14 pages, which is most of what remains, and the reason for 23 KB of writes per instance in an initial load. A key has its slot in the high bits, so each table and index has 16,384 insertion points.
Ordering the rows by the key's counter would turn creations into appends, but every search that sorts or pages by key would need an index of its own.
At `elements`, each row also enters an index by its own key, at a random position. Nothing here changed that level's cost of over 100 us.

## With shared sets of tokens

[Those](history-store.md#catching-up) cut the index from 8 to 5 us per message. At `elements` they gain nothing: 58 and 65 us against 62, with 100,000 instances. That profile is flat: 31% insertions, 21% commits and checkpoints, 19% reads.

Two clusters with 5 million instances ran side by side at scale 0.5. With the history off, 7 windows took 214 to 233 us per message. With it, the index was current and no batch ran in only two windows: 242 us with search probes, and 256.
**That is +8% and +14% on the median, and does not show the target of 10%.** The run should have waited for the index before its windows.
