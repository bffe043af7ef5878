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

## What would come next

By my count, half of the index's page writes are for jobs that begin in one batch and end in the next. Keeping the tokens of a batch's last 300 ms in one row until the next batch
would save about 2 us, and delay those tokens by a second. Committing only when a search arrives would save more, but the first search would wait for up to a second.
