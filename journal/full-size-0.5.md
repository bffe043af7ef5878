# Where the time goes at full size, for 0.5.0

## Questions that only separate machines answer

1. At 100,000 to 400,000 messages/s on 48 nodes, calls wait for seconds while the mean node has an idle core. Are the last ones slow machines, busy loops or crowded leaderships?
2. With the fixes of 0.5.0, how long do the population, the growth to 64 partitions, a kill, a return and the index take, beside their limits?

On one machine, 48 nodes share 27 cores and one disk, and are overloaded at 30,000 messages/s. The tail depends on the number of machines, so the smallest cluster that shows it is the real one.

## Method

48 shared VMs of 4 vCPUs in three zones, and six generators of 8 vCPUs with eight gateways each. Default settings, with the AOT cache and the index. The least round trip was 2 ms, through a tunnel that runs on the VMs' own cores.
Each machine sampled `/proc` and `/metrics`. A killed node was started again after 3 s. A percentile is that of the worst generator, and every figure is from one run.

```sh
bench() { tierflow bench --address "$GATEWAYS" --shard "$GENERATOR" --threads 7 --timeline --json --message-ttl 5m "$@"; }
bench --state /dev/shm/state --population 3340000 --scale 0.001 --warm-up 0 --duration 1s --creation-window 2048
bench --state /dev/shm/state --population 3300000 --scale 0.16667 --workers 333 --warm-up 20s --duration 300s    # with the resize and kills
bench --state /dev/shm/state --population 3300000 --scale 0.55556,1.1112,1.6667,2.2223 --workers 1000 --warm-up 14s --duration 40s
bench --workload dispatch --population 40000 --scale 0.33334 --workers 667 --warm-up 14s --duration 25s    # and relay
```

Stages are means over the sampled calls of all kinds, so they lack the client's round trip. CPU is in vCPUs of the mean node, out of 4. "Sending" is all busy time outside the JVM: the tunnel, the kernel and the sampler.

## Before the speed work: 3ae828d0

| | 20 million instances, on 16 partitions | 16 to 64 partitions, at 30,000/s | 100,000/s | 200,000/s, with two kills | 300,000/s | 400,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| **Took** | 416 s | 187 s for 20 GB | p50 42, p99 187 ms | 102, 577 ms | 170, 1,341 ms; 1.7% refused | 349, 2,101 ms; 12% refused |
| **Limit** | 37 s | 113 s | 7 ms | 7 ms | 7 ms | 7 ms |
| Half; 90%; the last | Generators: 414; 416; 416 s | Sources: 147; 177; 187 s | Gateways' means: 32; 42; 58 ms | 80; 102; 126 | 182; 223; 286 | 308; 343; 409 |
| **Typical request**, ms | 111 | 17 | 26 | 58 | 113 | 218 |
| Its stages | Held 69, network 13, commit 13, queue 9 | Network 7, commit 6, batch 3 | Commit 11, network 10, batch 5 | Commit 24, network 22, batch 7 | Commit 37, network 36, queue 21 | Queue 74, commit 49, network 44, gateway 27 |
| **Slowest 1%**, ms | 3,035 | 215 | 148 | 561 | 1,506 | 2,287 |
| Its stages | Held 1,119, gateway 971, queue 867 | Queue 59, network 50, commit 42, held 30 | Network 41, commit 40, held 40 | Gateway 155, held 133, queue 114, commit 82 | Gateway 832, queue 215, held 195 | Gateway 1,589, queue 302, held 246 |
| Computing | 0.71 | 0.88 | 0.97 | 1.36 | 1.66 | 1.94 |
| Sending | 0.65 | 0.73 | 0.94 | 0.97 | 0.94 | 0.89 |
| Waiting for the disk | 0.04 | 0.09 | 0.06 | 0.04 | 0.03 | 0.03 |
| Withheld by the host: mean; worst | 0.67; 2.6 | 0.59; 2.6 | 0.57; 2.6 | 0.53; 2.6 | 0.52; 2.5 | 0.47; 2.5 |
| Idle | 1.87 | 1.65 | 1.37 | 1.03 | 0.81 | 0.64 |
| Idle, waiting for | The slowest leader | The rate limit | The next round trip | The same | The crowded leaders | The same |
| **The last were last** because of | A slower machine: one leader's loop at 92% | A slower machine | Slower machines: a gateway's mean follows its steal time, r = 0.90 | More work: two or three leaderships, with loops at 70 to 88% | The same, at over 90%; r = 0.53 | The same |

| Limit | How it is counted |
| --- | --- |
| Population | Three [ideal messages](roofline.md) of 99 µs per instance, on the 160 vCPUs that the hosts granted. Only 16 loops can work on it, though |
| Resize | The command's estimate, which is the bytes at the default `move-rate` |
| A publication | Three round trips in series (client, leader, follower) and one fsync of 0.7 ms |
| Highest load | 99 µs per message on the 2.5 vCPUs per node that steal time and the tunnel leave: 1.2 million a second |
| A node's return | The JVM's start and the opening of the stores, about 1 s |

| Further results | |
| --- | --- |
| 30,000/s over 300 s, with the resize and seven kills | p50 26, p99 188 ms. No refusal or error |
| Stalls of those kills, ms | 337, 340, 348, 402, 491, 668, and 1,615 for a node with three leaderships. The longest wait in 4 s before them was 237 to 1,224 |
| Stalls of the kills at 200,000/s, ms | 1,819 and 2,403, beside 1,455 and 1,507 before them |
| A killed node listens; has all replicas admitted; leads | After 1.9 to 4.7 s; 3.2 to 6.6 s; 11 to 46 s, in nine restarts |
| Device writes per message at 100,000 and 300,000/s | 8.6 and 9.8 KB. In a longer window at 291,000/s: log 4.6, flushes 3.3, merges 2.8 |
| The index | It had 4.1 GB, about 6 million instances, after 17 minutes, on 0.75 vCPUs. Then its events expired, and it began again |
| `dispatch` and `relay` at 60,000/s | p50 / p99 of 63 / 245 and 131 / 503 ms. All served |
| Errors | 100 calls at 400,000/s ended with an unknown outcome after 10 to 16 s, which they had spent in their gateway |
| False warnings of cut links | 369 |
| Violations | None, in 5.8 million verified messages |

A profile of a leader at 250,000/s is flat. The loops have 70% of the samples: transactions 20, socket calls 7, gRPC's decoding 5. The largest Java leaf has 0.7%.

## What the table chose

- **Below 200,000/s the tail is the hosts'.** Above, it is nodes that lead two or three partitions while others lead one or none: the leaderships of degraded and restarted nodes go to a fixed successor, whatever that one leads already. So: spread them.
- **A crowded leader turns into errors**, because its calls wait in the gateways instead of being refused.
- **The index is five times slower than the population, and slows down as it grows.**
- **A return takes three to six times its limit**, and a third of that comes after the node listens.
- The disks are not the limit here, with one per node. The bytes per message matter on three nodes, and for the space.

My sampler first recorded each thread's bytes read instead of written, and my poller of `/status` ended at the first kill. So this run has no time until the record and the engines match.

## Questions for the second run

1. What do the new formats, the balanced leaderships, the faster start and the index's catch-up change in the table above?
2. Do three nodes with 5 million instances sustain 30,000 messages/s when each has its own disk, and do their disks level off? One machine has only one disk.

## After the speed work: 167a2632

The same commands on new VMs, whose hosts were busier. One generator lost up to 4.3 of its 8 vCPUs and sent up to 5 s late, so the rows "Took" omit it. With it, p99 was 413, 444, 4,850 and 4,102 ms.
**The two runs had different machines, so only large differences mean anything.**

| | 20 million instances, on 16 partitions | 16 to 64 partitions, at 30,000/s | 100,000/s | 200,000/s, with two kills | 300,000/s | 400,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| **Took** | 404 s | 239 s | p50 55, p99 307 ms | 78, 296 ms; one refusal | 137, 1,350 ms; 1.3% refused | 233, 2,008 ms; 4.6% refused |
| **Limit** | 37 s | 113 s | 7 ms | 7 ms | 7 ms | 7 ms |
| Half; 90%; the last | Generators: 401; 404; 404 s | Sources: 156; 201; 239 s | Gateways' means: 40; 55; 78 ms | 67; 74; 88 | 142; 183; 361 | 240; 306; 478 |
| **Typical request**, ms | 102 | 21 | 32 | 58 | 99 | 162 |
| Its stages | Held 64, network 11, commit 11, queue 8 | Network 9, commit 8, batch 4 | Commit 13, network 13, batch 5 | Network 24, commit 23, batch 7 | Network 35, commit 33, queue 13 | Queue 44, network 41, commit 41, gateway 18 |
| **Slowest 1%**, ms | 1,289 | 172 | 214 | 306 | 1,801 | 1,557 |
| Its stages | Gateway 840, held 253, queue 105 | Network 61, commit 47, held 22 | Network 70, commit 57, held 48 | Held 96, queue 56, network 51, gateway 48 | Gateway 1,405, commit 107, queue 105 | Gateway 1,142, queue 160, held 105 |
| Computing | 0.76 | 0.89 | 1.05 | 1.48 | 1.81 | 2.03 |
| Sending | 0.62 | 0.66 | 0.80 | 0.86 | 0.69 | 0.69 |
| Waiting for the disk | 0.04 | 0.08 | 0.06 | 0.04 | 0.03 | 0.02 |
| Withheld by the host: mean; worst | 0.69; 2.2 | 0.82; 2.5 | 0.76; 2.4 | 0.51; 1.9 | 0.61; 2.6 | 0.58; 2.4 |
| Idle | 1.83 | 1.50 | 1.25 | 1.06 | 0.83 | 0.65 |
| Idle, waiting for | The slowest leader | The rate limit | The next round trip | The same | The nodes that lead two | The same |
| **The last were last** because of | Slower machines | A slower machine, which lost 1.0 vCPUs | Slower machines, r = 0.94 | More work: two leaderships | Two leaderships on a slower machine | Two leaderships, with loops at over 90% |

| | Before | After |
| --- | --- | --- |
| 30,000/s with the resize and seven kills: p50, p99, longest, ms | 26, 188, 1,616 | 40, 214, 1,137 |
| Stalls of those kills: median, worst, ms | 402, 1,615 | 468, 925; the longest wait in 4 s before them was 320 to 657 |
| Longest wait at 200,000/s, ms | 2,404 | 1,937, during a node's return. The kills stalled for 1,009 and 593 |
| Served of 400,000/s; calls with an unknown outcome | 355,000; 100 | 378,000; none |
| Device writes per message at 100,000, 200,000, 300,000 and 400,000/s, KB | 8.6, 8.3, 9.8, 12.2 | 7.5, 5.0, 6.0, 5.8 |
| A killed node listens: median, range, s | 2.5; 1.9 to 4.7 | 1.6; 1.3 to 3.8 |
| It has all replicas admitted | 3.7; 3.2 to 6.6 | 4.1; 2.4 to 7.2 |
| Record and engines match, polled twice a second | Not recorded | 0.1 to 1.1 s. None of 1,882 samples had two engines in one term |
| `dispatch` and `relay` at 60,000/s: p50 / p99, ms | 63 / 245; 131 / 503 | 63 / 372; 128 / 461 |
| `dispatch` at 90,000/s: median wait of a job | 10 s, on a trial build | 96 ms |
| Refusals of the population's closed loop, in 320 s | 2.8 million | **12.2 million**, at the same rate of creations |
| The index | 6 million instances after 17 minutes | All 20 million after 10 minutes, **but no search was answered** |
| False warnings of cut links | 369 | 152 |
| Violations | None | None, in 6.9 million verified messages |

The index then created its search indexes, for up to 6 minutes instead of the 100 s that a free core needs. By then the higher loads had begun, so it dropped them again, and did not catch up with 100,000 messages/s and more.

The second run also showed that the command's estimate of a resize had halved, to 61 s, because it counted compressed bytes.

### Three nodes with a disk each

5 million instances, a TTL of 5 minutes, and windows of 290 s, on VMs of 6 vCPUs with the node pinned to four. Both builds ran at the same time, on different machines.
**One node of the new build lost 2.5 vCPUs to its host**, so its latencies say nothing, and it never led enough partitions for my script to kill it. The counts hold.

| 30,000 messages/s, while messages expire | 0.4.0 | 167a2632 |
| --- | --- | --- |
| Device writes per message, KB | 12.3 | **6.8** |
| Log; flushes; merges; index, MB/s | 126; 95; 90; 46 | 48; 40; 57; 52 |
| CPU per message, µs | 203 | 231 |
| Withheld by the host, mean | 0.75 | 1.43 |
| Publish p50 / p99, ms; refused | 70 / 523; 1,324 | 178 / 1,500; 71,285 |
| A node's disk after about 6, 10, 14 and 18 minutes of load, GiB | 14.0, 14.4, 15.8, 15.0 | 7.2, 8.1, 8.8, 9.4 |

The new build's disk had not levelled off. The events of the first hour are [a part of that growth](garbage-bound.md), and the run cannot say whether they are all of it.
With its own disk, 0.4.0 had a mean fsync of about a millisecond and still no sustained load, so these VMs cannot answer the second question.
