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
