# Where the time goes

## Questions that only separate machines answer

1. With a real round trip, a disk per node and a state as large as the page cache, in which stage does a request wait, and what do 48 nodes spend their CPU on?
2. How long do the population and a resize take at 200 million instances, and which machines end last?
3. Do two zones carry peak season when the third falls silent, and what happens to the index and the events at that size?

On one machine, 48 nodes share 27 cores and one disk, and hold 200,000 instances. The smallest cluster with the real ratio of gateways to partitions is the real one.

## Setup

48 VMs of 4 vCPUs, 16 GiB and 24 GB of disk in three zones, on shared AMD EPYC hosts, and six generators of 8 vCPUs with eight gateways each. The build is `8461e9bb` with the [metrics of stages](../docs/monitoring.md#stages-of-a-request),
and from the 60 millionth instance with the [fix for resends](bugs/resends-collapse-a-slow-partition.md). Settings are the defaults, with history and its index, except `move-rate=288MiB`. Every figure is from one run.

**The hosts were much busier than in [the first run](large-cluster.md).** They withheld 0.6 vCPUs per VM on average, and over 2 from the worst, which changed every few minutes. Under load, the round trip was 3.3 ms (p99 29 ms), and an fsync 0.4 ms (p99 5 ms).
The network is a tunnel that runs on the VMs' own cores.

Each machine sampled `/proc` and `/metrics` every 5 s, and one polled `/status` twice a second. CPU shares within a process are from async-profiler on four nodes.

```sh
bench() { bin/tierflow bench --address "$GATEWAYS" --state /dev/shm/state --shard "$GENERATOR" --threads 6 --timeline --json "$@"; }
bench --population 33333333 --scale 0.001 --warm-up 0 --duration 1s --creation-window 4096 --verify-sample 500
bench --population 33000000 --scale 0.16667 --workers 333 --warm-up 30s --duration 120s --verify-sample 2000    # 330s with kills
bench --population 33000000 --scale 0.55556 --workers 1000 --warm-up 40s --duration 330s --verify-sample 3000   # peak season
```

## The table

Scale 1 is 30,000 messages/s with 2,000 workers. The growth from 16 to 64 partitions ran at **8.7 million** instances, because 16 partitions created only 45,000 a second. All other columns have 64 partitions and 200 million.
CPU is in vCPUs of the mean node, out of 4.

| | Population | Scale 1 | A kill (22 times) | Its return | 16 to 64 partitions |
| --- | --- | --- | --- | --- | --- |
| **Took** | 40 min for 191 million | 22 ms per publication | Stall of 524 ms | 37 s until it leads | 85 s for 8.7 GB |
| **Limit** | 5.6 min | 10.5 ms | 17 ms | 3.7 s | 23 s |
| Half finished | 39.6 min | Median gateway: 14.5 ms | Engines: 35 ms after the election's start | Votes: 6 s. Leads: 37 s | Sources: 54 s |
| 90% finished | 40.1 min | 21 ms | 104 ms | 8.7 s; 51 s | 68 s |
| The last | 40.1 min | 28.5 ms | 269 ms; 1,440 ms after a lost majority | 14 s; 57 s | 85 s |
| **Typical request**, ms | 147 | 14.3 | 13.8 | In the kills' column | 23 |
| Its stages | Held 91, commit 22, network 20, batch 8, queue 5 | Network 5.8, commit 5.2, batch 2.6, execution 0.5 | The same | | Network 10, commit 8, batch 4 |
| **Slowest 1%**, ms | 4,218 | 145 | 330 | Longest wait: 622 (median) | 160 |
| Its stages | Held 2,078, queue 1,589, gateway 471 | Network 46, commit 45, execution 15, held 14, batch 13, queue 11 | Gateway 156, commit 52, network 46, queue 25 | | Network 48, commit 44, held 37, queue 18 |
| Computing | 1.37 | 0.93 | 0.98 | About 2 on that node, mostly the JIT | 0.98 |
| Sending: the tunnel and the kernel | 0.94 | 0.82 | 0.81 | | 0.81 |
| Waiting for the disk | 0.05 | 0.09 | 0.09 | | 0.08 |
| Withheld by the host | 0.53 | 0.64 | 0.58 | | 0.65 |
| Idle | 1.17 | 1.58 | 1.60 | | 1.55 |
| Idle, waiting for | The slowest leader | The next request or round trip | The same | Its warm-up | The rate limit |
| **The last were last** because of | More work: three leaderships | A slower machine | A slower machine; once a fault | A slower machine | A slower machine |

Stages are means over the sampled calls of all kinds, from the gateway's routing to its answer, so they lack the client's round trip. The clients saw 20 to 27 ms in the median and 129 to 140 ms at p99.

### How the limits are counted

| Phase | Limit |
| --- | --- |
| Population | CPU. A creation is about three [ideal messages](roofline.md) of 99 µs: the call, and a subscription in another slot with its answer. 191 million take 57,000 CPU seconds, on the 167 vCPUs that the hosts granted. It cost 810 µs, and 560 µs in the tunnel |
| A publication | Three round trips in series (client, leader, follower) and one fsync |
| A kill | Five round trips: the reset, the pre-vote, the vote, the first entry, and the repeated request |
| A return | The JVM's start and the opening of the stores, as measured until the node listens |
| Resize | 16 sources at their rate limit of 24 MiB/s. The default limit would be 130 s |

### Population: one leader sets the rate

Keys hash evenly, so a closed loop runs at 64 times the rate of the slowest partition, and all machines finish together. The tail is in the queues instead: the median node had 10 queued commands, the 90th percentile 95, and the worst 9,200.
In 70% of the samples that was the same node. Its host withheld only 0.2 vCPUs, but it led three partitions, two of them on one event loop, because peers had handed theirs over as degraded. Queued work never counts as degradation, so nothing relieved it.

The rate was 120,000/s at first and 75,000/s at the end. Each instance caused 7.8 KB of disk writes per replica, and left 1 KB.

### Scale 1: batches are empty

| Per message | |
| --- | --- |
| Commits; fsyncs | 0.44; 0.9 |
| Packets that nodes send; wake-ups of their threads | 8.9; 8.7 |
| CPU in the nodes; in the tunnel and the kernel | 1,490 µs; 1,310 µs |

Three nodes need about 170 µs for the same message. The engine takes 230 µs here, because a loop runs about two commands per wake-up, on cold caches.

| Share of the nodes' CPU | % |
| --- | --- |
| Engine and overlay | 16 |
| Compaction, still of the population | 12 |
| Log and fsync | 10 |
| Reads that missed the page cache, which 48% did | 9 |
| Sockets; epoll and wake-ups; the loops themselves | 9; 6; 6 |
| Protobuf and frames between nodes | 7 |
| State writer; job demand; gRPC | 5; 5; 4 |
| Routing, Raft, the commit pipeline and the rest | 11 |

The median is twice the limit, and its largest avoidable part is the wait for the previous commit. The tail is the hosts': a gateway's median follows its VM's steal time with a correlation of 0.90.
Commits had a p99 of 26 ms on the 17 leaders that lost under 0.3 vCPUs, and of 71 ms on the four that lost over 1. Every request crosses three machines, so moving leaderships cannot hide a slow one.

Three generators ran ZGC, whose pauses were 0.1 ms instead of 4 to 7 ms, at equal CPU. With 8 vCPUs that changed no percentile, so the default stays.

### Kills

One kill every 14 s, of nodes that led most partitions. Five hit the control leader, two of them together with another node. A node was restarted after 3 s. Times are the median and the worst.

| Measure | 21 kills | The kill of two nodes of one group |
| --- | --- | --- |
| Stall, ms | 522; 1,543 | 5,930: two groups had no majority until the restart |
| The dead gateway's clients, ms | 275; 715 | 151 |
| Until record and engines match, s, polled twice a second | 1.5; 3.0 | 6.0, which is 2.3 after the election |

There was no refusal, error or violation, and 27 jobs waited for their timeout. **Without any fault, the longest wait in 3 s was 381 ms in the median and 643 ms at worst**, so these hosts cannot show the target of 200 ms.
After the two worst single kills, the sampled calls waited in a leader's queue, although the engines ran within 180 ms. The cause was not found.

### Resize

Fifteen of 16 sources had finished after 68 s. The last was on a VM that lost 1.9 vCPUs, and its throttle stayed near the minimum. A partition takes part in one move at a time, so the others could not help.
