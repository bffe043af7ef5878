# Merging tables without RocksDB

## Problem

With 5 million live instances and messages expiring, compaction was the largest cost below the engine: 6 to 10 us per message on each of three replicas.
The standing guess was that it moves too many bytes, and that the remedy is to write each byte fewer times. RocksDB's log showed otherwise. A full compaction of
370 MB took 3.7 to 4.0 CPU seconds, which is **1.35 us for each record** of 165 bytes. Copying and checksumming those bytes twice takes about 0.1 us. The rest was a flat profile of
iterators, comparators and statistics.

Times are from one node with 16 partitions on three cores of a busy 32-core AMD EPYC VM, with one population and a TTL of 5 minutes, unless stated.

## Options

| Option | Result |
| --- | --- |
| Replace RocksDB, or add a log for mailboxes | Until an upgrade is finalized, 0.3.0 must read the files and the snapshots. That means two engines. Not built |
| Merge here, and import the outputs as a new column family | Each merge would rewrite the options file and rename every table, and would race with a snapshot's staging store. Not built |
| Merge here, and ingest the outputs | No call removes the inputs in the same step. Not built |
| **Merge here, and answer as RocksDB's remote compaction service** | RocksDB renames, opens and installs the outputs, and checks the record counts and the unique ids. No format changes |

The merge runs first, in plain Java. The service's callback only compares the input names and hands over the result, so no failure has to cross native frames.
Anything unusual leaves the job to RocksDB: an older snapshot, a damaged or compressed block, a failed write, a range that exceeds its file, inputs that RocksDB has extended, or an output in
level 0, whose epoch number no API tells. So RocksDB still reports all damage, and a merge that cannot run costs time only.

The price is about 700 lines, and a dependence on the text of the service's messages, which is internal to the pinned version. `CompactionJobTest` fails if RocksDB stops taking the outputs.

## Gain

| | RocksDB | Ours |
| --- | --- | --- |
| CPU per input record, us | 1.3 to 1.5, in four full compactions | 0.24, over 95 million records |
| Compaction per message and replica in each minute, us | 6.4, 5.8, 6.5, 7.5, 8.3, 9.4, 9.9 | 1.1, 1.3, 3.3, 7.5, 4.4, 3.4, 3.2 |
| Mean | 7.7 | 3.5 |

The second row is one run each, at 18,000 and 15,000 messages/s, and the later run had a fifth more state. The new merge then [had no rate limit](bugs/unpaced-merges.md), and so merged more often than it does now. It wrote 2.3 KB per message in merges, and 0.9 KB each in the log and the flushes. No merge was left to RocksDB.

41% of what remains is the kernel zeroing new pages of the page cache. This VM returns free memory to its host, so each such page is also a fault there.

## Lookups

A lookup cost 14 us per message, nearly all in cache misses that follow each other. It now loads the filter lines of all runs together, then the index entries of the key's slot, and
searches an array of key prefixes for the file. The write buffers lost an object per page and got huge pages, and table files are opened without access times. Samples of 20 s at 12,000 messages/s, alternating, as us per message:

| | Before | After |
| --- | --- | --- |
| Lookups | 15.1, 15.8 | 14.3, 14.1 |
| Flush | 2.5, 2.3 | 2.3, 2.0 |
| State writer | 3.3, 3.1 | 3.2, 3.3 |

I had expected 3.5 us from the lookups, and got 1.3. Of the 14 us, 5 are in the kernel, where the descriptor, the inode, the page tree and the page each miss; the rest is about ten further misses of 300 ns each.
Only a lookup of many keys at once could overlap those, and at scale 1 a partition's batch has about three.

## The state writer

It now touches an entry's cache lines before it parses them, guesses the records of 32 mutations without a branch, and finds index heads in arrays instead of a hash map.
Three nodes of 3 cores at scale 1 with 200,000 live, alternating on a busy machine: 8.7 and 8.7 us per message became 8.0, 7.7 and 7.7. A third run of the old code was overloaded by another process.

## Three nodes with 5 million instances

Three nodes of 4 cores on one quiet machine, one run at scale 1, in us per message. [Performance](../docs/performance.md#capacity) has the command and the other loads. The limits are [the earlier estimates](leader-cost.md#roofline).

| Threads | Before messages expire | While they expire | Limit |
| --- | --- | --- | --- |
| Loops, with the table reads | 139 | 142 | |
| Index | 26 | 20 | |
| Compaction | 12 | 12 | 8 |
| Flush | 10 | 7 | 5 |
| Scans | 1 | 11 | |
| State writer | 7 | 7 | 3 |
| Log writer | 7 | 6 | |
| Collector | 5 | 6 | 1 |
| **All** | **209** | **212** | |

**The target of scale 2 is missed; not even scale 1 stayed within 50 ms.** The cluster served at most 50,000 messages/s, with 9 of its 12 cores busy. So it was waiting, and the likeliest cause is the one disk: it took 400 MB/s at scale 1
and 500 to 670 above, where [800 had stopped it](bugs/unpaced-merges.md). The fsync times were not recorded, so that is an inference. The logs, flushes and merges explain about 300 MB/s at scale 1, and the index probably the rest, since
it loads far slower than the 27,000 instances per second of the population. In the run without the rate limit, a window without compaction served all of scale 2, with a p99 of 512 ms.

The next steps are a disk per node, a window after the index has caught up, and the scans of the expiry, which seek in every run through RocksDB. State larger than the page cache was not measured, nor the old merge on three nodes.

## Not adopted

| Idea | Evidence |
| --- | --- |
| Overwrite obsolete table files instead of creating new ones | A C program wrote 0.14 ns per byte instead of 0.33 to 0.35, plus 0.06 for the deletion: about 2.5 us per message. But exports and RocksDB's readers hold links to such files, and the spare ones would have to count in the disk budget |
| Writes of 2 MiB, for larger pages in the cache | 1.09 ns per byte instead of 0.35 |
| Drop a deletion in the flush if no filter has its key | By estimate, probing 12 filters costs 0.6 us per message, and the deletion's flush and merges now cost 0.4 |
| A size amplification of 100% | By calculation 1.7 KB instead of 2.3 KB per message, or 1 us per replica, for 40% more disk and page cache |
| Expiry by dropping files | A message is stored in its key's mailbox or page, beside the instance. No file has only messages |
| Mapped reads | They still need `cachestat`, would save about 2 us, and turn a read error into a signal |
| `O_DSYNC` for the log | [Measured before](write-ahead-log.md#direct-io). 41% of the log writer's samples are the device's doorbell and the sleep, so only fewer fsyncs help |
