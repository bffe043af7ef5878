# Reading and writing table files without RocksDB

## Problem

Every read of a record that the leader had not cached parked its command, woke a pool thread, woke the loop and ran the command
again, although the page cache served most of them. RocksDB's `Get` took 29 of the 36 us that reads cost per message. Flushes called
RocksDB's C++ constructor by its mangled name, because the Java and C writers evict each file from the page cache.

## Options

| Option | Result |
| --- | --- |
| RocksDB's `kBlockCacheTier` on the loop | Knows only the block cache, which holds a few percent of the state. Not built |
| RocksDB on the loop while recent reads were fast | One read blocks the loop for as long as the disk stalls. With 10% misses it would be off. Not built |
| `preadv2` with `RWF_NOWAIT` alone | A miss submits the read from the loop, which blocks when the device's queue is full. It remains for kernels without `cachestat` |
| A log-structured store for mailboxes | A second engine with its own recovery, snapshots and an index that grows with the population. Not built |
| **Our own point lookup in RocksDB's files, after `cachestat`** | Exact for each read. RocksDB keeps the manifest, compaction, scans and damage reports |

The lookup needs the filter, the index and the deleted ranges of each table, which it keeps in native memory within a budget. It
gives up on anything unusual, such as a checksum mismatch or a key at which a compaction has cut a deleted range, and RocksDB then answers.
The flush writer shares the format's code. `DirectTablesTest` lets each implementation read the other's files, against a sorted map.

The price is about 1,300 lines that depend on a documented file format, with its version pinned. A RocksDB that no longer writes
version 6 would leave all reads to itself, which that test detects.

## Gain

`StateStoreBenchmark` (256 MiB, 4 groups, 1 million instances, 2 million messages), us per message on one node, alternating on a busy machine:

| | RocksDB | Ours |
| --- | --- | --- |
| Gets | 7.3, 6.3, 5.9 | 3.3, 3.4, 3.2 |
| Flush | 3.2, 2.9, 2.9 | 2.3, 2.1, 1.9 |
| Scans | 1.5, 1.3, 1.2 | 1.7, 1.7, 1.6 |
| Compaction | 0.9, 0.7, 0.6 | 0.9, 1.0, 0.9 |

That is about 10 us per message over three nodes. Scans cost more, possibly because no lookup warms RocksDB's structures for them.

Three VMs of 4 cores, `shipment` at 10,500 messages/s, in percent of one core over all three nodes. With 19 million instances the page cache was
partly cold, because each run followed a restart.

| 19 million | All threads | Loops | Read pool | Publish p99, ms |
| --- | --- | --- | --- | --- |
| RocksDB on the pool, two runs | 637, 660 | 336, 350 | 102, 101 | 624, 234 |
| Our lookup on the pool, one run | 570 | 344 | 68 | 79 |
| Our lookup on the loop, one run | 630 | 392 | 60 | 96 |

With 200,000 instances and 64 MiB of `state-memory`, the page cache has every block. The last two rows alternated; one VM had up to 159% steal time in them.

| 200,000 | All threads | Read pool |
| --- | --- | --- |
| RocksDB on the pool, a quarter of an hour earlier | 567, 590, 598 | 62, 65, 68 |
| Our lookup on the pool | 607, 576, 606 | 34, 28, 32 |
| **Our lookup on the loop** | 519, 565, 565 | under 5 |


`dispatch` with 80,000 instances at 4,500 messages/s, before and after this change and value compression together, two alternating runs each:
592 and 571% of a core became 524 and 562, and 236 MiB of state per node became 212. One VM had 69 to 126% steal time.

## Write buffers

Applying a mutation was a chain of cache misses: the hash table, the record, the slot's bucket. The buffer now loads the table's elements
for 32 mutations together, and moves records to their buckets only when something lists them.

In the same benchmark, writes took 2.5, 2.4 and 2.3 us before, and 2.0, 1.7 and 1.6 after. Flushes did not change.

Without gain, in two runs each: huge pages for the buffers, and prefetching three steps of an index's binary search.

## `mincore` was the wrong query

The first version mapped each file and called `mincore`. That takes the lock of the address space, as do the `mmap` calls behind a compaction's
large allocations. On a slow VM, 11 of 13,480 samples found a loop asleep in it, for up to 6 ms. `cachestat` takes no such lock: with it, none of
45,000 samples on three VMs found a loop in an uninterruptible sleep, although most reads missed the page cache.
