# Value compression

## Problem

Tables had LZ4 blocks of 8 KiB. Every flush and every compaction compressed each record again, on three replicas, and a read
decompressed a whole block for one record. The log and the network carried uncompressed values. Without any compression,
20 million instances do not fit a disk of 24 GB.

## Design

The leader compresses each value once, below the engine, when it proposes an entry. A single value has little redundancy of its
own, so each partition trains a dictionary on its traffic. A fixed dictionary would have fitted one model and one record encoding.
The dictionary is a record in the same store, written in the first entry that uses it, so snapshots, restarts and new leaders need
no rule of their own. Decoders come only from the store: a deposed leader's uncommitted dictionary shares its id with a later one.

## Codecs

Bytes per value, and us to compress and to decompress one. `shipment` values come from a running cluster. The orders are
synthetic JSON documents. "Cold" writes 32 MiB before every third value and rotates five dictionaries. One run each, on a busy machine.

| Codec, dictionary | `shipment`, 722 B | Hot | Cold | Orders, about 1,500 B |
| --- | --- | --- | --- | --- |
| Zstandard 1, 8 KiB | 422 | 7.5 + 3.4 | 33 + 13 | 330 |
| Zstandard 1, 1.4 KiB | 433 | 6.1 + 3.1 | 21 + 12 | 336 |
| Zstandard 1, 4 KiB, 1,024 hash entries | 430 | 5.7 + 3.0 | 18 + 17 | 337 |
| Zstandard -3, 4 KiB, 512 hash entries | 554 | 3.4 + 1.1 | 14 + 8 | 521 |
| **LZ4 sequences in Java, 4 KiB** | 513 | 2.5 + 1.0 | 5.1 + 2.4 | 486 |
| The same, 2 KiB | 521 | 1.9 + 0.7 | 3.7 + 2.2 | 495 |

On an earlier sample of 576 B, LZ4 stored 385 B with a dictionary, 498 without, and 400 in blocks of 8 KiB.

**The first choice, Zstandard for all values (c624b8b1), was a wrong guess from a benchmark with warm caches.** On virtual machines it took
28 us per message for compression alone. An entry holds a few values, and between two entries the loop evicts the codec's code, its
hash table of 128 KiB per dictionary and its entropy tables. No setting removed that. Values above 1,536 bytes keep Zstandard, whose
fixed cost matters less there.

`lz4-java` has no dictionary API, and RocksDB's library exports LZ4's C functions only by accident. So the 150 lines of `Lz4Block` are ours.
The dictionary keeps 4 KiB, for partitions with several models.

## Gain

Three VMs of 4 cores, `shipment`, 200,000 live, `state-memory` 64 MiB, 10,500 messages/s, RocksDB's own reads. One commit with and without
this change, three alternating runs of 22 s, a minute after a new cluster's start. CPU is in percent of one core, over all three nodes.

| | Compressed blocks | Compressed values |
| --- | --- | --- |
| All threads | 582, 590, 546 | 567, 590, 598 |
| Flush | 24, 24, 24 | 18, 19, 19 |
| Compaction | 31, 33, 29 | 41, 30, 26 |
| Background pool, with the first trainings | 11, 10, 7 | 15, 19, 19 |
| MB that a node had written | 2,970, 3,060, 3,290 | 2,800, 2,710, 2,720 |
| State per node, MiB | 302, 301, 320 | 357, 358, 372 |

**By itself this change gained no measurable CPU, against a prototype's 28 us, and the state grew by 18%.** The runs differ by more than that
prototype's gain, the loops' pacing spends whatever is saved at a moderate load, and so small a state compacts little. The change stays because
it makes the blocks plain, which [direct lookups](direct-table-access.md) need. After their creation, 19 million instances took 14 GiB with garbage,
and up to 17 GiB after half an hour of intermittent load with restarts.

## Traps

- `zstd-jni` from 1.5.7-18 on looks up `ZSTD_*` by name among all libraries of the class loader. RocksDB's library exports its own, older copy.
  A node with 1.6.0-1 stopped with "Dictionary is corrupted" on data that decoded correctly elsewhere. Version 1.5.7-12 uses JNI only.
- After a resize to 256 partitions, all trained at once and took 1.3 cores for 25 s. A loop now starts two trainings a second at most.
- Tests that filled a log or a disk with repeated characters no longer did. They use random text.
- Old tables would grow by their compression ratio at the first compaction after an upgrade, possibly severalfold. A compaction therefore keeps
  compressing blocks while that saves a sixth.
