# The store of the history index

## Problem

The default history may cost 15 us per message, at 30,000 messages and 463 new instances a second, with 5 million running or more.
It must need no other server, stay within a size limit, and run on PostgreSQL too without a second implementation.

All figures are from one or two cores of a 32-core AMD EPYC VM whose load average was 30 to 50, with the files in the page cache.

## Options

A JDBC prototype with 1 million instances committed every 500 ms of load. Each cell is the process's CPU per message, in three runs.
"Net" moves 4,000 tokens a second, "every move" 30,000, and "elements" adds 60,000 rows a second to "net".
Steal on the two cores was under 0.35 s per run, except 0.9 s in SQLite's first run of "every move".

| Store | Net | Every move | Elements | Group 1 million tokens | Newest 100 | By correlation key |
| --- | --- | --- | --- | --- | --- | --- |
| **SQLite 3.53, 4 KiB pages** | 8.2, 6.7, 6.8 us | 30, 30, 25 | 27, 31, 36 | 440 to 600 ms | under 1 ms | under 0.1 ms |
| SQLite, 1 KiB pages | 6.3, 6.4, 6.7 | 28, 29, 28 | 36, 41, 47 | 670 ms | 1 ms | 0.1 ms |
| H2 2.3, 256 MB of cache | 52, 60, 53 | 332, 410, 391 | 179, 159, 212 | 1,000 to 1,600 ms | 5,500 to 7,900 ms | under 1 ms |
| DuckDB 1.5, a statement per row | 697, 593, 509 | about 4,000 | about 2,000 | 7 ms | 35 ms | 13 to 24 ms |
| DuckDB, an appender and joins, no index | 8.7, 7.3, 9.2 | 15, 12, 12 | 15, 16, 16 | | | |
| The same with 5 million | 56, 60, 58 | 75, 83, 79 | 84, 89, 90 | | | |

I had expected DuckDB to lose outright, and a statement per row seemed to confirm it. With set operations it matched or beat SQLite at 1 million.
But each batch scans the tables, so five times the population cost seven times as much. Its jar also has 85 MB, against 12.
H2 was seven times slower, its file grew to 2.3 GB against 0.28, and its cache would be on the node's heap. It had no descending index, which explains its slow page.

Grouping tokens would take SQLite over 2 s at 5 million, so counts come from tables of totals.

## Design

- A batch changes rows in a cache, and only net differences are written. Reads are prefetched 64 keys at a time, which PostgreSQL needs.
- Every total, an instance's incident count and the used bytes follow from one rule: subtract the old row's contribution and add the new one's.
- The databases differ in eight short methods (`Database`). The model test runs on both.
- Every primary key is numeric. Element ids have no length limit and a PostgreSQL index entry does, so one event could otherwise have stopped the export forever.
  For the same reason U+0000 is escaped, and a database that is not UTF-8 is refused.

## The real module

`IndexBenchmark FILE 5000000 INSTANCES` on the module's test class path, on one core. It includes parsing, and deletes instances as fast as they end.
Steal, summed over all 32 cores, was 0.05 to 2.2 s per run of about 10 s, and up to 18 s per run of 90 s at `elements`.

| Case | CPU per message, warm runs | Bytes written per message | Worst batch |
| --- | --- | --- | --- |
| **5 million** | 13.2, 13.5, 12.8, 13.5 us | 2,200 to 2,500 | 1.07 s |
| 1 million | 13.0, 11.6, 13.3, 12.4 | 2,100 to 2,300 | 0.65 s |
| 300,000 | 10.4, 11.1, 10.9 | 1,700 to 1,900 | 0.47 s |
| 300,000, 1 KiB pages | 12.1, 11.2, 11.8 | 570 to 720 | 0.61 s |
| 300,000, memory-mapped | 11.4, 10.6, 11.0 | 1,700 to 1,900 | 0.52 s |
| 300,000, batches of 1 s | 7.9, 8.1, 8.9 | 1,500 | 0.58 s |
| 300,000 at `elements`, 2 rows per message | 100, 107, 111, 120 | 17,000 to 24,000 | 3.2 s |
| PostgreSQL 15, 1 million, without fsync | 15 to 17 elapsed, with the server on the same core | | 0.45 s |

**One embedded index uses nearly the whole budget,** before the engine and the stream have cost anything. So:

- The default level must be `instances`. At `elements`, one writer keeps up with about 6,500 messages a second.
- Two copies of the index do not fit. With one, searches are unavailable while its node is down, and a lost disk means a reload.
  Loading 5 million instances in random order took 18 minutes. Snapshots will come in key order, which should be faster.
- Writing pages at the commit is 45% of the time. Batches of 1 s save a quarter, but would break the 1.5 s in which a change must show.
- The index writes 70 MB/s and syncs it in bursts of 128 MiB. That may disturb the Raft log on the same disk, and has not been measured.
  Pages of 1 KiB cut it to a third for 8% more CPU, but doubled the time of counts in the prototype. Try them first.

## Catching up

Beside a population of millions, the index applied 4,400 instances a second and wrote 23 KB for each, more than the node's log and state together. Of its CPU, 40% were commits, and most of the rest
B-tree insertions. An instance had 11 entries on 6 pages: its row, three tokens, their three index entries, and four other indexes. Each page was written twice per transaction of 10,000 instances.

| Option | Outcome |
| --- | --- |
| **A hash of the instance's set of tokens in its row** | Chosen. 6 entries on 3 pages. A model whose instances all have different sets pays a few more rows per move |
| **The slots' positions as a log** | Chosen. One row per commit instead of 3,000 upserts on 170 pages |
| **One transaction for up to 4 s of a backlog** | Chosen. The batches on the heap stay at 4 MiB, since larger ones would survive collections |
| **A new index creates its search indexes after its load** | Chosen for SQLite. Snapshots arrive by key, so the load only appends. PostgreSQL has no size limit, and could exceed the writer's timeout |
| Drop those indexes at every gap or long backlog | Needs a threshold, and a rebuild of all ended instances too. [Built later](index-catch-up.md) |
| Read a backlog in windows of checkpoints | It would keep the indexes by time local, but scatter all others, and costs a pass of seeks per window |
| No index by state and start time | Ends and cancellations would touch no random page, but "completed, newest first" would read every running instance first |
| The correlation key's index by slot | Local in a backlog, but a page per instance for sequential keys, which are appended now |
| The lowest priority for the writer's thread | It would starve beside any other process |

`IndexBenchmark` on one core at a load average of over 100, so only CPU time and bytes count. The first three rows are three alternating runs of the first two changes together, with 300,000 instances.

| Measure | Before | After |
| --- | --- | --- |
| CPU per message at scale 1, us; two windows per run | 8.7, 7.7; 8.2, 8.1; 8.1, 7.6 | 5.0, 5.1; 4.9, 4.5; 4.7, 5.0 |
| Bytes written per message | 1,890 to 1,980 | 1,030 to 1,150 |
| A new instance, 10,000 per transaction: us; bytes to disk | 57, 58, 60; 9,900 | 37, 40, 33; 5,100 |
| The same in backlogs of 500,000, up to 1 million; after, with 100,000 per transaction | 58; 8,300 | 34, 34; 1,400 |

Two thirds of the remaining time are SQLite's six insertions per instance.

I had expected the searches to work unchanged on a view that joins the sets. SQLite's did, but PostgreSQL assumed sets of equal size, and took 1.2 to 6 s for an element with 104 of 1 million instances.
A search therefore first lists the sets of its element.

On three real nodes, the index applied **14,500 instances a second** while 5 million were created at 21,000, and was current 115 s after the last. That is half of the benchmark's rate, probably because
its backlog reached 1.5 million and because each real shipment also moves through two jobs. Windows of checkpoints would be the next step. 
A new index on one node of two busy cores loaded 400,000 snapshots in 33 s. Its thread took 21 us for each, including the search indexes.

The first rule for staging waited a whole linger for each further batch, so any load above one batch per linger would have committed only every 4 s. Now it waits a tenth once the linger has passed.

A large transaction would make the checkpoint's fsync stall the Raft log, so the writer first syncs SQLite's log in ranges of 4 MiB ([measured](history-cost.md#checkpoints-stalled-the-raft-log) as "ten parts").
The main file is still synced at once. Pacing that needs a checkpoint without a sync, after which an interrupted writer could delete the log of pages that are not on disk.

## The size limit

The limit applies to an estimate that is summed from the rows. The size of a PostgreSQL table does not fall after a deletion, so retention by that
would have deleted everything. A running shipment counts as 413 bytes and takes 250 in SQLite; with a row per token, that was 730 and 410.
**The default of 10 GiB holds about 25 million such instances.** Ended ones use what remains: at the full load, hours rather than 7 days.
SQLite's log adds up to 256 MiB and one transaction.

By age, only whole instances are deleted. By size, whatever ended first is, also part of a running instance's path. If the running instances alone
exceed the limit, the writer stops and searches are refused until the limit is raised. Nothing is lost while the cluster retains the events.
