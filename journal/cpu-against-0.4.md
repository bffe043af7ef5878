# Where 0.5.0 spends more CPU than 0.4.0

## Problem

Three nodes took 288 µs per message instead of 233 with 5 million instances, and 17% more for `relay`.

## Method

One node with 6 partitions on 2 cores of a busy machine, and 25 s of async-profiler at 1 ms. One run each. It has no follower and no expiry, and a small state memory stands in for the large population.

| Samples, 0.4.0 and 0.5.0 | `relay`, 3,000/s, 15,000 instances | `shipment`, 7,500/s, 700,000 instances, 160 MiB |
| --- | --- | --- |
| CPU per message, µs | 332, 309 | 151, 145 |
| Event loops | 18,550, 16,186 | 20,825, 19,439 |
| Log writer | 1,601, 2,752 | 2,317, 2,090 |
| Flushes and merges | Few in the window | 1,276, 1,488 |
| Disk of the node, MiB | 804, 580 | 2,857, 1,524 |

## Result

The regression does not show at this size: the loops' noise exceeds it. The shares do show these additions:

- LZ4 in the log writer takes 11 µs per `relay` message and replica, which is 33 of the 80 µs on three nodes. An earlier measurement gave [18 per replica](log-compression.md), which would be 54. So compression explains about half of `relay`.
- In `shipment`, no method of the engine gained more than 2% of the samples. The largest additions are the times of tokens (0.9%), relative keys (1.4%), the jobs' cold variables (0.8%) and LZ4 in flushes (0.9%).

Each of those buys a fix or fewer writes, so nothing was removed. About 35 µs at 5 million instances stay unexplained. Expiry and the followers, which these runs lack, are the next to profile.
