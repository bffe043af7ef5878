# The index at 20 million instances

## Problem

In two runs on 48 nodes the index never caught up with 20 million new instances. Its writer ran 80% of the time, and applied 14,000 a second at first and 8,000 later, against 48,000 to 90,000 creations.
So the limit was one thread's work, and not the feed. In a steady load it also writes over 1 KB per message, of the 4 KB that the whole cluster should.

All figures are from one to three cores of a busy machine, so only CPU time and bytes count. `IndexBenchmark` now gives a shipment its two first jobs, and ends random instances instead of the oldest, which had hidden two pages per end.

## Two suspects that were innocent

| Change since 0.4.0 | Without | With |
| --- | --- | --- |
| Row checksums: CPU per instance of a backlog of 5 million, both releases side by side | 38.3 us | 39.1 us |
| Four snapshots at a time instead of 128: a load of 200,000 instances on 2 partitions, three runs | 19.8, 18.9, 17.2 s | 19.1, 18.4, 17.7 s |

A walk's limit is its 128 records per tick: about 6,000 instances a second for each partition, or 96,000 for 16. That exceeds the writer's rate.

## A backlog

A new instance enters six B-trees. Beyond the cache, three of those entries each cost a page: read, logged and copied. Only a new index deferred its search indexes, and a surge reaches an index that has them.
The limit for SQLite is about 5.5 us per instance: 2.2 for the table's insertion, and 0.6 for each of five sorted indexes, which is what the one with sorted input takes.

| Option | Outcome |
| --- | --- |
| **Drop the search indexes, once a backlog that refuses searches has cost as much as their creation will** | Chosen. It needs no estimate of the backlog, and at most doubles the best catch-up. An earlier entry had [rejected](history-store.md#catching-up) it for needing a threshold |
| Drop them at every gap | A short outage of a large index would cost 95 s of 503. A gap's snapshots also change few indexed values |
| Keep the three indexes by time, which a backlog changes locally | Not built: each takes about 1 us per row to create, and an insertion is no cheaper |
| Order the table by the key's counter | Not built: a new format, and an index by key in its place |

| Backlog of 5 million, with the creation of the indexes | CPU per instance, us | Bytes written |
| --- | --- | --- |
| Before; 50 us for the last million, and growing | 39.1 | 6,080 |
| Without the search indexes | 21.7 | 1,850 |
| Also tokens summed without building events, and totals counted per flush; 3 million | 17.6 | 1,520 |
| **Also a sort in runs of 1 MiB; 20 million** | **16.4**: 233 s for the rows, at a constant rate, and 95 s for the indexes | 1,710 |

Each commit rewrites the last pages of all 16,384 slots. So while no search can be answered, a transaction lasts 16 s instead of 4. With 4 million instances in windows of 100,000, side by side,
that took the bytes from 1,760 to **870** and the CPU from 21.3 to 18.8 us. Each checkpoint then syncs about twice as much at once, a quarter as often. The other figures here precede that change.

| Creating the indexes of 5 million rows | Elapsed, s | CPU, s |
| --- | --- | --- |
| Runs of 64 MiB, the writer's cache | 27.5 | 26.5 |
| The same with two sorting threads | 24.1 | 39.4 |
| Runs of 8 MiB; with two threads | 28.0; 19.4 | 27.0; 33.9 |
| **Runs of 1 MiB** | 22.2 | 21.3 |

The threads would take their CPU from the node's partitions.

A second thread that decodes the next batch (c215d51d) took a sixth of the samples from the writer, but gained nothing on three cores, and was reverted. Loads of 700,000 instances on a warm node took
19.0, 14.1, 12.8 and 13.9 s without it, and 16.2, 14.2, 13.2 and 12.9 s with it.

Three real nodes with 64 partitions on one machine of 32 cores got 5 million creations. 8ea86305 and the new code, still with that thread, ran alternately.
The host withheld 6 to 10 cores in the first two pairs, in which the rate of the creations is unknown, and none in the last, which had 55,000 a second.

| Pair | Million instances in the index after 90 s, before | After | Later, after |
| --- | --- | --- | --- |
| 1 | 1.16 | 1.60 | 2.43 at 135 s |
| 2 | 1.20 | 1.79 | 3.09 at 135 s |
| 3 | 1.82 | 3.17 | All by 120 s: 40,000 a second beside the creations, and 72,000 after them. It still created its indexes at 135 s, when the run was stopped |

The drop came 30 to 50 s after the start, since the lag must first reach 25 s. In the last pair the writer wrote 1.8 KB per instance before, while still small, and 1.4 KB after: 37 and 53 MB/s.

It costs this:

- Searches get 503 until the indexes exist. Before, a new index answered meanwhile by reading all rows.
- A new index has full pages, so each first insertion splits one. With 3 million rows, the writes per message were 1,820 and 1,390 bytes in the first two windows of 20 s, and then 1,250. At 20 million that lasts seven times as long.
- The largest index passes through a temporary file and the log. The creation waits for that space, since a full disk would end the node.

0.4.0 creates missing indexes at its first write. A node that was killed between the drop and the creation was rolled back to it, and answered with all 252,898 instances.

## The steady load

**The aim of well under 0.5 KB per message is missed: it is 1.25 KB, and 1.75 KB once the retention deletes as fast as instances end.** Nothing here changed that.
The frames of 39 logs with 3 million instances, without deletions, per instance of 65 messages:

| B-tree | Pages | Why |
| --- | --- | --- |
| Rows | 3.5 | The start, the end, and jobs that span two batches |
| By tokens | 3.0 | The same |
| By state and start time | 2.0 | The end leaves one range and enters another |
| By correlation key | 1.1 | The start |
| Inner pages, positions and appends | 0.6 | |

Each is written twice, so a page per instance costs 126 bytes per message, and 0.5 KB would allow four. A deletion adds four.

| Option | Bytes per message | Why not |
| --- | --- | --- |
| As it is | 1,250 to 1,300 | |
| A checkpoint every 96 MiB instead of 8 | 1,030 to 1,180 | 97% of a log's pages are distinct. Its worst batch took 1.1 s instead of 0.3, and it syncs more at once |
| Pages of 1 KiB | 850 to 980 | The file system still writes 4 KiB of the main file. A load takes 26% more CPU, and scans a quarter more time. Rows over 230 bytes overflow, and existing files keep their size |
| No index entry for the most common set of tokens | About 900, computed | A search for its element reads all rows, also after that set has become rare |
| Five minutes of changes in memory, merged in order | 270 at 5 million and 700 at 20, computed with deletions | Every search would merge two sources, and a restart would repeat those minutes |

Each of the first two is one constant in `SqliteDatabase`. What stands in the way is the B-tree: 463 changes a second fall on distinct pages among a million, so no batch within the stated lag shares any.
A log-structured store would write about 100 bytes per message, but needs its own evaluation of filters, sorts and counts beside PostgreSQL's.
