# Compressing table blocks

## Problem

[Values are compressed one by one](value-compression.md), and without a dictionary since those kept deleted variables. So every record repeats its key prefix, its sequence number and its variable names.
Flushes and merges were half of a node's writes, and [bounding the garbage](garbage-bound.md) adds to them.

## Options

A flushed and a merged table of `shipment`, whose variables are padded with random Base64. Stored size, and ns per byte to compress and to decompress, on a busy machine.

| Codec | Block | Flushed | Merged | Time |
| --- | --- | --- | --- | --- |
| **LZ4, native** | 4 KiB | 0.73 | 0.59 | 1.4 + 0.3 |
| LZ4 in Java (`lz4-java`, bounds-checked) | 4 KiB | 0.73 | 0.59 | 4 + 0.9 |
| LZ4, native | 16 KiB | 0.67 | 0.54 | Four times the work per lookup |
| Zstandard -1 | 4 KiB | 0.70 | 0.54 | 4.4 + 1.5 |
| Zstandard 1 | 4 KiB | 0.63 | 0.50 | 6.2 + 2.4 |

A lookup runs on the event loop, where LZ4 adds 1.2 us and Zstandard would add 10. RocksDB reads LZ4 blocks as they are, so scans, snapshots and the checks for damage need no change.

`lz4-java` extracts its library to the temporary directory, which may forbid execution, and leaves it there after a kill. RocksDB's library exports the same functions on all its Linux platforms. It promises nothing about that, but its version is pinned, and every test of level 5 fails without them.

Release 0.4.0 could read these tables, but only through RocksDB, and its compactions might expand them. So they wait for feature level 5.

## Gain and cost

One node with 16 partitions, the second half of a run of a minute, with and without both this and [the log's compression](log-compression.md). One run each, on a machine with twice as much load as cores, so the times are rough.

| Per message and replica | `shipment`, 18,000/s | `dispatch`, 7,500/s | `relay`, 4,500/s |
| --- | --- | --- | --- |
| Flushes, bytes | 888 to 602 | 1,166 to 808 | 1,205 to 605 |
| Merges, bytes | 1,241 to 829 | 1,584 to 1,063 | 1,289 to 1,038 |
| Tables, MiB in all | 576 to 372 | 325 to 229 | 159 to 96 |
| Flushes and merges, us | 5.9 to 10.0 | 8.0 to 15.3 | 13.4 to 17.5 |

So a third of the writes, the disk space and the page cache costs about 12 us per `shipment` message on three replicas, on threads that no request waits for. Its effect on the latency and on the capacity was not measured.

LZ4's acceleration of 2 took 17% less time for 5% more bytes, and blocks of 8 KiB had 6% fewer bytes for twice the work in each lookup. Neither was adopted.

Sizes that the cluster plans with, such as a slot's bytes, are now compressed sizes. A merge can write more than it reads if it separates records that compressed well together; if the disk runs out, it is aborted as if another program had filled the disk.
That takes values that repeat within each run and differ between the runs. A step plans for half of the free space, so twice the inputs' size still fits. The merge of a store that no step can divide still requires that its live records fit before compression, since their own ratio is unknown.
