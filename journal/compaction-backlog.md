# Compaction on a saturated node, and restarts with a large state

## Problem

One node with one core and 4 GiB created `dispatch` instances as fast as it could, up to 13 GiB of state. Compaction, at the lowest priority,
got 2% of the core, so the stores reached the 48 sorted runs at which flushes wait. After `kill -9` the node served nothing for **256 s**:
replaying the log needs flushes, and those waited for merges of 3 GB that competed with the warm-up.

## Options

| Option | Result |
| --- | --- |
| Normal priority for all compactions | Takes cores from the clients in every burst. Not run |
| Raise the priority of a running compaction | Needs a privilege |
| One normal thread for the store with the most runs (64213cb8) | Another store started a merge of 34 runs at the lowest priority, and had not finished it after ten minutes |
| **Normal priority for every store with 24 runs** | The starved merge, restarted, ended after four minutes |

A start may also add 16 runs to what it found, so a replay never waits for a merge.

## Restarts

From the start of the process until twelve publications with different keys have succeeded, after `kill -9` of all nodes, without the AOT cache. One run each.

| Nodes | State per node | Page cache | Seconds |
| --- | --- | --- | --- |
| 3 x 4 cores, 16 GiB | 14 GiB, 19 million instances | Kept | 11.2 to 11.6 |
| The same in a cgroup of 4 GiB, with the log prefetched | 14 GiB | Dropped | 10.7 to 11.8 |
| The same | 15 GiB | Kept | 9.2 to 9.7 |
| 1 core, 4 GiB | 11 GiB | Dropped | 28 |
| The same, with clients that create at full speed | 12 GiB | Kept | 46 |

The log is written past the page cache, so its recovery reads 1 GiB from the disk. Three threads now prefetch it while the state opens.
A node with the only replica reads it twice, to check it before anything is changed.

In the cgroup, with 3.6 times as much state as memory, resident memory peaked at 2.0 GiB, and the checker found no violation at 9,000 messages/s.
Publish p99 was 309 ms. The slowest VM took its leaderships back while its code was still compiling, and 2% of the messages were refused around that time.

## What remains

After its last restart, the one-core node with 6 million `dispatch` instances created only 0 to 1,000 instances per second instead of 2,000, for the eight
minutes that were observed. Scans took 27 to 56% of the core: first the pass that finds the index bounds, which seeks in every sorted run for every slot,
and later the engine's own index scans, even after the runs were merged. The slowdown began an hour after the first creations, which fits the expiry of their idempotency keys; that was not proven.

At 19 million instances and 17,000 messages/s, compaction is the store's largest cost, with about 22% of a core per node. The state writer and the flushes take 6% each.
Its profile is flat; the kernel's zeroing and copying of pages are a quarter of it.
