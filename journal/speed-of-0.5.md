# The speed of 0.5.0, and what stands in the way

## Against the first version and 0.4.0

3 x 4 cores on a quiet 32-core VM, alternating, in the order of the runs. The host withheld under 1 s of CPU in each. The two series ran at the same time, on separate cores and one disk.
Each build used its own generator. The new one is 5d380322. No run had a violation or an election.

```sh
bin/measure bench --population 100000 --workers 2000 --threads 4 --scale 0.5,1,2 --warm-up 6s --duration 12s --verify-sample 500
```

| `shipment` | da2a28d | New |
| --- | --- | --- |
| 15,000/s: CPU per message, µs; publish p99, ms | 489, 470, 506; 42, 33, 43 | 256, 258, 255; 26, 26, 22 |
| 30,000/s: the same | 248, 249, 246; 86, 54, 57 | 186, 192, 187; 38, 39, 31 |
| 60,000/s: served; publish p99, ms | 40,725, 39,133, 35,462; 1,264, 1,400, 1,098 | All; 81, 87, 68 |

```sh
bin/measure bench --workload WORKLOAD --scale SCALE --population 40000 --workers 2000 --threads 4 --warm-up 12s --duration 15s --verify-sample 500
```

| `relay`, and then `dispatch` on the same cluster | 0.4.0 | New |
| --- | --- | --- |
| `relay` at 9,000/s: CPU per message, µs; publish p99, ms | 470, 463, 478; 45, 48, 46 | **545, 563, 546**; 48, 47, 58 |
| `dispatch` at 15,000/s: the same | 338, 339, 343; 30, 31, 37 | 340, 370, 340; 26, 37, **71** |
| A node's disk afterwards, MiB | 1,419, 1,409, 1,413 | 952, 952, 950 |

`relay` costs 17% more CPU. That includes all of the release's fixes beside the compression, and I did not separate them. One run of `dispatch` had twice the p99, as two of three had [in an earlier series](leader-balance.md). The cause is unknown.

## The targets

The first three rows are from [three alternating runs](../docs/performance.md#five-million-instances). The others are mostly from [single runs on separate machines](full-size-0.5.md).
Halving the writes removed most of the tail at 5 million instances, and cost 23% more CPU there. Compression explains about 20 of those 55 µs; I did not trace the rest.

| Measure | Target | Result | What stands in the way |
| --- | --- | --- | --- |
| Stall of a kill at 5 million: median, worst | 200, 500 ms | 290, 386 ms in nine kills, from 301, 703 | The median did not move, and was not traced at this size. Without a fault the longest wait in 2 minutes is 193 to 331 ms |
| Stall at its return, worst | 500 ms | **Met**: 337 ms, from 1,121 | |
| p99 at 30,000/s | 50 ms | 49 to 62 ms, from 214 to 840 | A tenth of the messages needs three commits, and the nodes use 8.6 of their 12 cores. The p99 of jobs, with one commit fewer, is 40 to 49 ms |
| Disk writes per message, with 5 million instances | 6 KB | 6.8 KB, from 12.3 | The index writes 1.7 KB, because each instance dirties [ten B-tree pages](index-catch-up.md). Merges write 1.9 KB, which [the bound on garbage](garbage-bound.md) demands |
| Disk against the live state | Level, under 1.5 | 1.35 to 1.42, scaled down. At the real size a node still grew after 18 minutes | No run has outlasted the events' retention of an hour. A ratio of 1.25 would cost 2 KB more per message |
| 48 nodes, 100,000/s: p99 | 100 ms | 307 ms; 187 before, on calmer hosts | The hosts. The typical call takes 32 ms with 1.25 vCPUs idle, and a gateway's mean follows its steal time with r = 0.94 |
| 48 nodes, 200,000/s: longest wait | 1 s | 1.9 s, from 2.4 | The same, on leaders. The longest wait came during a node's return |
| 48 nodes: served without a refusal | 400,000/s | 200,000/s with one refusal; 378,000 of 400,000 | A third of the nodes must lead two partitions. They have 0.25 vCPUs idle, and a flat profile |
| A killed node is back in its groups | 2 s | 1.7 to 2.1 s on one machine; 4.1 s on the VMs, as before | It listens 0.9 s sooner there, but its [first connections](bugs/cut-link-logged-after-a-restart.md) and its admission take the rest |
