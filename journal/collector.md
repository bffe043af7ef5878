# The garbage collector

## Problem

Young collections took 9 ms in the median and up to 23, and were thought to break a p99 of 25 ms by themselves.

## Options

Three nodes of 4 cores at scale 1 with 100,000 live, two clusters at a time on one machine with a noisy host, windows of 20 s. Each figure is one run. Pauses are the last 15 of each node.

| Collector | CPU per message, us | Collector's threads, us | Median pause of each node, ms | Worst pause |
| --- | --- | --- | --- | --- |
| **G1, 1 GiB** | 174, 178, 201, 202 | 2 to 3 | 7 to 9, and 10 to 12 on one node | 20 |
| G1, tenuring at once | 184 | 4 | 8, 9, 13 | 19 |
| G1, 3 GiB with 2.4 young | 189, 206 | 1 | 15 to 18 | 51 |
| ZGC, 1 GiB | 220, 229 | 13, 21 | 0.02 | 0.05, and allocation stalls in the second run |
| Generational Shenandoah, 1 GiB | 231, 253 | 24, 26 | 0.04 | 0.3 |

ZGC and Shenandoah cost 15 to 30% more CPU, and so capacity, and at this heap size ZGC already stalls threads at scale 1. The runs were too noisy to compare p99, and the stall at a kill was not measured for them. G1 stays.

I had expected a larger heap to leave the pauses as they are. They doubled, so part of what survives grows with the interval.

## What survives

On one node with 5 million live, a typical pause of 10 ms copied 13 to 18 MB in 5 ms, and scanned 11,000 dirty cards in 2.5 ms. About 5 MB reach the second age. By the heap's histogram, these are the state per slot,
which changes within seconds (index heads, event positions), and the write buffers' indexes. The rest is requests in flight, the overlay and the index writer's batch; the slowest node above is probably the one with the index. Applied log entries are already evicted at once.

A pause of 8 ms every 1.5 s stops a node for 0.5% of the time. By calculation, that adds about 1 ms to p99 at scale 1, and 4 ms at scale 2. **So the pauses do not decide a p99 of 25 ms.** They do rule out 10 ms.

A heap dump, filtered by the addresses of the survivor regions, confirmed that no single structure is worth moving: 64,000 objects on a node at scale 0.4, and 107,000 on the one with the index. Half of the bytes are the write buffers' arrays, which copy fast.
With 5 million live and 2 GiB, ZGC served 43,000 messages/s of scale 2, against 59,000 for G1.

## Full collections after a burst

An overloaded node had full collections of 150 to 290 ms with only 200 MB live, and so had one whose disk stalled for 3 s. The 32,000 calls in flight survive their young collections and fill the old generation within a second.
`NewRatio=1` kept eden at 448 MB all the same, so the collection that would have freed them had no room to copy into.

One node of 4 cores with 600,000 live at scale 0.7 was stopped for 2 s, six times a run, on a busy machine. The first two rows alternated.

| Young generation; pause goal | Full collections | Longest pause, ms | Sum of the pauses, s |
| --- | --- | --- | --- |
| Half of the heap; 20 ms | 3, 1 | 195, 219 | 2.5, 2.1 |
| **20 to 50%; 150 ms** | 0, 0 | 67, 61 | 2.0, 1.5 |

With 25 to 50% and the goal of 20 ms, G1 chose the minimum under overload. The pauses stayed at 42 ms, since they copy the calls in flight, and came twice as often: the collector took 25% of a core instead of 13.
I had feared longer mixed collections from the higher goal, but they took 16 to 20 ms in the median and at most 34.
