# The write-ahead log

## Problem

An fsync costs about 0.3 ms and 100 us of CPU whatever it carries, and twice that if the file grows.
All groups of a node must share it. Recovery must tell a torn write, which is harmless, from lost
synced data, which must never be hidden. The simulator has to run the same code, so it may have no
thread or clock.

## Decisions

**Two views of each group.** The event loop has the current terms and last index. The writer has the
durable ones and the entry positions. The alternative, one shared index that is updated at append
time, needs a lock around serialization and lets compaction race with operations that are not yet
written. With two views, compaction sees only durable state. One consequence was not obvious: the
flushed index must travel through the write queue too, or it overtakes an append that replaces
entries below it, and the base gets a stale term.

**One batch in flight.** A batch's own offset then is the last synced offset, and any valid batch header after an invalid
batch proves damage. Damage to the very last batch remains indistinguishable from a torn write. A
separate synced-length record would close that gap for a second write per commit; replica admission
already covers it, because it equals an old copy of the disk.

**Sealing.** A lost newest segment leaves a log that looks complete. So the last batch of a segment
carries a flag that its successor exists. The flag rides on a normal batch and costs no fsync.

**The writer never creates a segment.** Creating one on demand would race with the background task
and put a directory sync on the commit path. If the next segment is late, the current one grows.
Truncation of that extension in the newest segment is not detected.

**Sizes double from 1 MiB.** A new node zeroes 1 MiB before it starts, and an idle one holds 3 MiB.

**Moving entries instead of rewriting groups.** Only the entries in the oldest segment are copied, 1 MiB
at a time, so recovery has to accept entries out of index order.

## What failed

The first rule moved entries when the log was three times the size of all unflushed entries, and asked only
the groups in the oldest segment to flush. With one stuck group, a busy group was never asked again,
its own entries counted as unflushed, and the condition never held: the log grew without bound. The
stuck-group test found it. Both the requests and the rule now cover exactly the segments beyond the retention.

Compaction writes records itself, so with very many groups and a small retention it could run for
ever on an idle node. It has a byte budget that only the groups' writes replenish.

## Measurements

`LogBenchmark`, ext4 on a virtual disk, on a machine with heavy other load. One commit at a time,
including two thread hand-offs.

| Entry | Alignment | p50, us | p99, ms |
| --- | --- | --- | --- |
| 2 KB, three runs | 4 KiB | 307, 336, 362 | 3.1, 6.8, 6.1 |
| 2 KB, three runs | 64 bytes | 322, 301, 323 | 3.1, 5.6, 6.8 |
| 80 KB, one run of 2.4 GB with recycling | 4 KiB | 449 | 8.0 |

The median is that of a bare write and fdatasync on this disk (270 to 410 us). Page alignment gained
nothing measurable with the files in the page cache. It stays because a torn write then cannot touch a
sector with synced data, and a recycled page need not be read first.

Recovery of 34 segments (1.1 GB) from the page cache took 533 ms. A cold disk was not measured.

## Checks

`LogCrashTest` compares the log with a model across crashes at random file operations, including during
recovery; 1,000 seeds of 12 crashes each passed. Eight defects were planted one at a time. It caught
seven: no fsync, stale batches of a recycled file accepted, hard states not carried forward, a replaced entry moved,
a segment recycled during a read, a replaced entry read, and recovered data not synced. It missed
the removal of recovery's directory sync, which now has its own test.

## The direct log leaked its writes

For 24 minutes after the direct log landed, every node grew by the size of its log writes: 8 GB in 11 minutes. No test ran long enough to notice. For a direct write from the heap, JDK 25
takes a cached temporary buffer, drops it without freeing it if it is not aligned, and allocates another. With a fixed mmap threshold no large buffer is ever aligned. The first guesses were
Zstandard's contexts and RocksDB's table writer, which had changed at the same time. The log now copies into one aligned buffer, and `DiskFileStoreTest` checks the resident size.

## Direct I/O

Batches are written with `O_DIRECT`, and still followed by fdatasync. A C program that overwrites an allocated file, 600 commits each, three alternating passes on a
busy VM whose disk has a write cache and no FUA. Cells are the latency and the thread's CPU time per commit, in us.

| Batch | Buffered, fdatasync | `O_DIRECT`, fdatasync | `O_DIRECT` and `O_DSYNC` |
| --- | --- | --- | --- |
| 4 KiB | 236 / 67, 273 / 71, 267 / 84 | 236 / 65, 251 / 75, 261 / 77 | 237 / 65, 247 / 77, 293 / 66 |
| 32 KiB | 303 / 94, 269 / 108, 232 / 91 | 302 / 92, 195 / 64, 198 / 55 | 196 / 67, 272 / 91, 141 / 50 |

The gain is nothing for small batches and up to a third for large ones. In a node, the log thread's CPU did not fall measurably. It stays because the log, up to 10 GiB, no
longer displaces the state from the page cache; in return, a follower that catches up reads from the disk. `O_DSYNC` gained nothing beyond the noise, so the sync call and its
failure handling are unchanged.

The first version passed heap buffers, and leaked native memory as fast as it wrote the log: the JDK drops its temporary aligned buffers without freeing them.
Short runs and the tests did not show it; a node's resident size during a long run did.

Three VMs lost power within two seconds under 4,500 messages/s, which dropped their unsynced writes. All 512,282 acknowledged messages were verified afterwards (one run).
That facility keeps direct writes in any case, so only `LogCrashTest` shows that the sync is there.
