# Compressing the log

## Problem

The log was a third of a node's writes. One segment of `shipment` at 6,000 messages/s had 25.8 MB:

| Part | Share |
| --- | --- |
| Mutations | 60% |
| Headers of records and batches | 2% |
| Padding to 4 KiB | 37% |

The padding is 2 KiB per fsync, and a node has about 2,000 of those a second at any load. At 30,000 messages/s it is 150 bytes per message. Zeroing segments cost nothing, except [on a tight disk](garbage-bound.md#what-stands-in-the-way-of-fewer-writes).

## Options

The entries of that segment, which had 1.2 KB each. Stored size, and ns per byte on a busy machine.

| Unit | LZ4 | Zstandard 1 |
| --- | --- | --- |
| An entry | 0.84; 2.5 | 0.78; 8.3 |
| A batch of 3.5 KB | 0.75; 3.2 | 0.66; 6.0 |
| A batch of 15 KB | | 0.57; 3.8 |
| An entry, with the segment's first 4 KiB as dictionary | 0.68; 3.9 | 0.62; 9.2 |
| **The same with 16 and 64 KiB** | **0.67 and 0.65**; 3 to 4 | 0.61 and 0.59; 9.4 |

I had planned to compress whole batches. But a batch mixes all groups, so each replay of one group would decompress the entries of the others, and a start would decompress the whole log.
With a dictionary, an entry is read alone, its header stays plain, and a start decompresses nothing. The dictionary is a record in the same segment, so it has a checksum and keeps no variable longer than the log does.
Using the segment's first bytes in place was rejected: their padding has no checksum.

Zstandard would save another 80 bytes per message and replica, for about 5 us on the path of each commit.

The index and the usual retention count plain sizes. Otherwise a compressible load would multiply the memory of a read and the time of a replay. The limits for an absent replica count stored sizes, and so last longer.
An independent reader found the gap in that: the last segment is never deleted, and could hold gigabytes of repeated values. Its compression now ends once it has saved twice the segment's size (`LogCompressionTest.highlyCompressibleEntriesDoNotOutlastTheRetention`). Sealing it early would leave allocated space that no limit counts.

| Against the padding | Verdict |
| --- | --- |
| Blocks of 512 bytes | Saves 33% at this load. But the disk's physical sectors have 4 KiB, so it would write as much, and a torn write could destroy synced data. Not built |
| A pause between fsyncs | Adds its length to each of a message's three commits. Not built |

## Gain and cost

One node with 16 partitions, the second half of a run of a minute, with and without both this and [that of the tables](block-compression.md). One run each, on a machine with twice as much load as cores, so the times are rough.

| Per message and replica | `shipment`, 18,000/s | `dispatch`, 7,500/s | `relay`, 4,500/s |
| --- | --- | --- | --- |
| Log, bytes | 1,180 to 710 | 2,178 to 1,288 | 3,026 to 1,732 |
| Log writer, us | 1.1 to 4.3 | 3.3 to 11.1 | 5.9 to 23.8 |

The writer's time also follows the number of fsyncs, which that machine varied. LZ4 itself took 3.3 ns per byte. The log now uses an acceleration of 2, with 2.6 ns and 1% more bytes; attaching the dictionary instead of copying its state gained nothing.
By calculation, that adds 30 us to a commit at 30,000 messages/s. The latency was not measured.

On three nodes at 7,500 messages/s, the compressed entries had 0.66 of their size, and a segment with its padding 0.75.

A batch that fits one block is not compressed, so a lightly loaded node neither gains nor pays. A damaged dictionary makes its segment's later entries unreadable; any damage already discards the whole segment.
