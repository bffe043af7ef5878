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
| **Limit** | 5.6 min | 10.5 ms | 17 ms | About 4 s | 23 s |
| Half finished | 39.6 min | Median gateway: 14.5 ms | Engines: 35 ms after the election's start | Votes: 6 s. Leads: 37 s | Sources: 54 s |
| 90% finished | 40.1 min | 21 ms | 104 ms | 8.7 s; 51 s | 68 s |
| The last | 40.1 min | 28.5 ms | 269 ms; 1,440 ms after a lost majority | 14 s; 57 s | 85 s |
| **Typical request**, ms | 147 | 14.3 | 13.8 | In the kills' column | 23 |
| Its stages | Held 91, commit 22, network 20, batch 8, queue 5 | Network 5.8, commit 5.2, batch 2.6, execution 0.5 | The same | | Network 10, commit 8, batch 4 |
| **Slowest 1%**, ms | 4,218 | 145 | 330 | Longest wait: 622 (median) | 160 |
| Its stages | Held 2,078, queue 1,589, gateway 471 | Network 46, commit 45, execution 15, held 14, batch 13, queue 11 | Gateway 156, commit 52, network 46, queue 25 | | Network 48, commit 44, held 37, queue 18 |
| Computing | 1.37 | 0.93 | 0.98 | About 2 on that node, during its warm-up | 0.98 |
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
| Reads on the thread pool | 9 |
| Sockets; epoll and wake-ups; the loops themselves | 9; 6; 6 |
| Protobuf and frames between nodes | 7 |
| State writer; job demand; gRPC | 5; 5; 4 |
| Routing, Raft, the commit pipeline and the rest | 11 |

48% of the reads went to that pool. I took them for misses of the page cache, but most tables had an index that the direct reader refused, which `ff335fe9` fixed.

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
After the two worst single kills, the sampled calls waited in a leader's queue, although the engines ran within 180 ms. The likely cause is an engine that has not been compiled for the real models:
in a later handover, a node that had not led since its restart queued 2,600 commands for 5 s, while its compiler used 0.7 vCPUs and 0.2 were idle.

### Resize

Fifteen of 16 sources had finished after 68 s. The last was on a VM that lost 1.9 vCPUs, so its throttle was probably low. A partition takes part in one move at a time, so the others could not help.

At 200 million instances, 64 partitions grew to 96 at scale 1, with three kills. The disks lacked the margin that a resize requires, so 4.5 GB of each node's tables were moved to a second volume first. The nodes had just restarted.

| Measure | Result |
| --- | --- |
| Moved | 79 GB: half after 196 s, 90% after 374 s. The limit of 32 moves at 24 MiB/s is 98 s |
| The tail | One target, which received slots at about half the rate of the others. It took one slot of 14 MB every 1.5 s. The observer's samples show that the resize finished after 505 s. The load had ended after 378 s |
| Publish p50, p99, p99.9, ms | 61, 331, 1,001, against 27, 140, 263 without a resize |
| The nodes' CPU | 1.73 vCPUs, against 0.93 |
| Stalls of the kills, ms | 665, 862, and 10,430: that group's third replica was still receiving a snapshot |
| Refusals, errors, violations | 0, 1, 0 |

With the default `move-rate`, 16 sources move 64 MiB/s in all, so growing from 16 to 64 partitions at 200 million takes about 50 minutes (calculated). I meant to triple that default, and did not: moves that reached 7 MB/s each already doubled p99.

## Peak season

100,000 messages/s and 6,000 workers on the same 48 nodes, with **200 million** live. A zone, which had the control leader and the index, was cut off without resets and then lost its processes.
A node of another zone was killed and started 65 s later. After 145 s the zone returned without its freshness tokens.

The second column has the ratios of the target on an eighth of the nodes: 6 nodes, 8 partitions, 12,500 messages/s, 750 workers and 47.8 million live, which is 23.9 million per node. Its build is `69af8205`, without the index. The state needed more than the 24 GB disks, so
up to 7 GB of tables were on a second volume, and `min-free-disk` was 512 MiB. Its restart came after 50 s, and the return after 90 s.
That build and `f5c5b654` had a defect that merged tables without the rate limit, which may have added to their tails.

| | Target | 48 nodes | 6 nodes |
| --- | --- | --- | --- |
| Lost work; operator's commands | None | None | None |
| Longest wait before the fault, ms | | 574 to 1,258 per 10 s, and 1,786 just before it | 314 to 714 |
| Stall at the zone's loss, ms | 2,000 | 2,246 | 696 |
| The lost gateways' clients, ms. They leave after 1 s of silence | 2,000 | 3,326 | 1,546 |
| Record and engines match, s | 5 | 2.3 | Not evaluated |
| p99 at the gateways before, and 30 s after, ms | 100 | 240; 420 | 190 to 330; 450 to 890 |
| Stall at the restart, ms | | 5,697. The JVM takes 4 s to listen | 11,216. It took 6 s |
| Refused, of all messages | | 0.1%, nearly all later than 100 s after the loss | 9%, mostly for full disks after the return |
| The zone has caught up after | | Over 2 minutes | Not within the run: the disks had no room for the log |

**Peak season is missed on latency, and met on safety. The load was carried with 0.1% refused, at half the population.** The percentiles at the gateways are interpolated in buckets of 100, 250, 500 and 1,000 ms.

- With two voters, every commit waits for the slower one, so a starved VM can no longer be outvoted. The median commit rose from 9 to 18 ms, and its p99 from 55 to about 190 ms.
- The later refusals came from event loops that ran two leaders at 95%, at about 250 µs per message. On one such node the other loop was at 3%.
- A first attempt on 6 nodes cut the zone while a survivor was still receiving a snapshot. That partition stopped for 103 s, until the zone returned, because each new leader starts the snapshot again. The generator's limit of calls in flight then stopped all load. No answer was wrong.

## The highest load

Windows of 30 s. A percentile is that of the worst generator.

| Offered per second | 47 nodes, 200 million, first build: served; refused; p50; p99, ms | The same with `partition-loops=4`, just restarted | 48 nodes, 4 million, `f5c5b654` |
| --- | --- | --- | --- |
| 100,000 | All in the minute before the zone's loss, on 48 nodes | 99,305; 0.7%; 95; 2,236 | All; none; 73; 478 |
| 150,000 | 145,026; 3%; 196; 2,001 | 143,439; 4%; 171; 2,064 | All; none; 74; 434 |
| 200,000 | 187,648; 6%; 173; 1,739 | 191,661; 4%; 167; 2,189 | 199,860; 0.006%; 79; 341 |
| 250,000 | 215,382; 14%; 250; 2,769 | | |
| 300,000 | 242,697; 19%; 276; 1,972 | | 295,545; 1.5%; 102; 1,100 |

With one node down and 200 million live, no tried load was free of refusals except scale 1; the second column refused 0.05% even at 54,000. The last column differs in build, population and workers (2,000, not 6,000), so it is no measure of the build alone.

One loop per replica gained nothing. The limit moved to nodes with four leaderships: three groups had the same three nodes, and slow VMs passed their leaderships to the one healthy node. Degraded nodes made 335 handovers in 70 minutes, some there and back within 6 s.

| Traffic that is hard | Result |
| --- | --- |
| `--hot-key` at 100,000/s: six keys get 830 messages/s each | 0.16% refused; p50 67 ms, p99 640 ms |
| `relay`, where every message crosses slots, at 30,000/s | All served; 108 and 450 ms |
| `relay` at 60,000/s | 57,424 served, 369 errors, and jobs waited 7 s in the median. No partition collapsed |

No run had a violation. The checker verified 2.2 million instances with 9.4 million messages on the large population.

## The index and the events

The index applied 4,400 new instances a second, at 100 MB/s of disk writes, and 25 times as many were created. The events reached their limit of 4 GiB after 10 minutes, and from then on the index had a gap every 3.5 minutes. Each started a new walk over all instances.
**Searches got 503 from the first gap on**, and `status` showed no problem. The index could never have finished: 200 million instances need 140 GB. It did not delay the engines, but its node lost 0.7 vCPUs, and had pauses of 45 ms instead of 10.
It was moved twice, to keep its disk from filling. `ad280cd2` keeps the walks paused while no consumer keeps up. A cluster of this size must [search in PostgreSQL](../docs/history.md#searching-in-postgresql), which was not tried.

## Scale 1 again

`f5c5b654` has the cheaper engine, reads and compaction. It ran for 30 s on the same VMs, with only 4 million instances.

| | First build, 16 partitions, 8 million | First build, 64 partitions, 200 million | `f5c5b654`, 64 partitions, 4 million |
| --- | --- | --- | --- |
| The nodes' CPU; of it, the event loops | 0.64; 0.35 | 0.93; 0.51 | 0.73; 0.52 |
| Withheld by the host | 0.73 | 0.64 | 0.82 |
| Typical request: network + commit + batch + execution, ms | 5.5 + 4.7 + 2.4 + 0.1 | 5.8 + 5.2 + 2.6 + 0.5 | 7.2 + 6.1 + 3.0 + 0.1 |

The loops cost the same, so a cheaper message does not help where batches are empty. A quarter of the partitions saved a third of the loops' CPU. At 300,000 messages/s, the new build took 250 µs per message.

## Three nodes

CPU and allocation by stage, from one profile of three whole nodes at `4d02be98`, with the JIT compilers left out. They shared two busy cores at 10,000 messages/s with 60,000 live, where the pacer makes batches about as large as at scale 1.
So these are shares and not times, and periodic work has three times its share at scale 1. The nodes allocated 39 KB per message.

| Stage | CPU, % | Of it in the kernel | Allocation, % | What it consists of |
| --- | --- | --- | --- | --- |
| Engine | 30 | 0 | 44 | 1.5 transactions. Steps 6, encoding 3, decoding 3, bookkeeping after a transaction 4, jobs 2 |
| gRPC | 11 | 2.6 | 11 | Netty's HTTP/2 decoder, and one write per connection and iteration |
| Loops, socket reads, sleeps | 8 | 2.5 | 0 | |
| Ticks, heartbeats, metrics | 7 | 0.4 | 3 | |
| Envelopes between nodes | 6 | 1.0 | 13 | Protobuf, and each follower's copy of an entry |
| State writer | 6 | 0.3 | 7 | 8.7 mutations |
| Routing and intake | 6 | 0 | 4 | |
| Entries, compression, Raft | 5 | 0.2 | 6 | |
| Index | 5 | 1.0 | 3 | SQLite |
| Log writer | 4 | 2.4 | 0 | |
| Job credit and leases | 4 | 0 | 2 | |
| Flush and compaction | 4 | 1.1 | 3 | |
| Store reads | 3 | 0.7 | 4 | |
| Collector | 2 | 0.1 | | |

**No item is large.** The largest leaf is the JVM's stub for interface calls with 3.6%, spread over hundreds of callers, and the largest method of Tierflow has 0.9%. A second profile with a period of 0.3 ms had the same order, with twice the share for the log writer.
One change came of it: envelopes are encoded into an array, because protobuf's encoder for direct buffers took 2% of a node. Its own gain is at most that, and was not timed.

I expected the job demands to be frequent. At scale 1 a node sends 7,000 request batches a second, of 1.7 requests each, 2,500 batches of slot commands, 2,000 of responses and 1,300 appends, but only 60 demands.

| Target at scale 1 | What stands in the way | Measurement |
| --- | --- | --- |
| 150 us together with a p99 of 25 ms | Both follow the size of the batches, in opposite directions | [Twenty variants](loop-period.md) lie on one curve, from 158 us at 18 / 76 ms to 250 us at 5 / 28 ms |
| A p99 of 25 ms | A tenth of the messages needs three commits in series, and young collections take 9 ms in the median | 28 and 34 ms without any pacing |
| 112 us | The rest of a node would cost more than that even without an engine | 171 us, less the 30% above |
| 20 KB | The engine allocates 17 KB at hundreds of sites, and copies of the mailbox and the entry outside it take 6 KB. It would need records that are edited in place, and entries outside the heap | [A third less allocation](leader-cost.md#roofline) gained 4 to 10% of the leader's time |
| A median of 2 ms at 5,000/s | Six hops, an fsync that often waits for the previous one, and the generator's tick | 2.2 to 2.7 ms in [all variants](loop-period.md#higher-and-lower-loads) |

The JIT's trap limits still cost [5 to 8%](jit-and-failover.md#getting-the-cost-of-the-limits-back). They are the price of the short stall.

## What stands in the way on 48 machines

| Obstacle | Measurement | What would remove it |
| --- | --- | --- |
| Machines that stall | p99 follows steal time, and is 135 ms at a quarter of the CPU | Dedicated cores. No design hides a slow gateway from its own clients |
| The busiest leader | It alone had a queue in 70% of the population's samples | Move leaderships by the loops' load, not only by health. [Balanced second ranks](placement.md) are a first step |
| The fixed cost of a packet and a commit | 1,490 µs per message at scale 1, against 250 at ten times the load | Fewer nodes and partitions for that load, or clients that send to the leader |
| The JVM's start and compilation | 4 to 6 s without a majority during a zone's outage, and 37 s until a node leads | The AOT cache saves 0.7 s of that |
| A snapshot starts again under each leader | 103 s for one partition | Keep the received tables, which differ between replicas today |
