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
