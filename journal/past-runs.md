# Measurements up to release 0.3.0

The manual keeps only the newest figure of each measure. This is its whole page as of release 0.3.0. [Later runs](past-runs-0.4.md) have their own file.

On 48 nodes with 200 million live instances at 30,000 messages/s (scale 1), a leader's death stalled requests for 395 ms in the median and 14,750 ms at worst
in 20 kills. [Without the three that cost a partition its majority, and the three after those](#failover), it was 357 and 567 ms.
On three nodes of 4 cores with 20 million at scale 0.66, it was 627 and 1,218 ms. All miss the target of 200 ms in the median and 500 ms at worst.
[Targets](#targets) lists what release 0.1.0 met and missed. [Benchmarks and fault tests](../docs/benchmarking.md) defines the workloads and the terms;
a load is *sustained* if p99 stays within 50 ms for 5 minutes without a refusal.

All runs use default settings: replication factor 3, fsync, 1 GiB of heap and 1 GiB of `state-memory`, without TLS
([its cost](../docs/deployment.md#the-cost-of-tls)). None had a violation. A figure is from one run unless it has a range.
**Only the next section was measured on release 0.3.0.** The figures of [Release 0.2.0](#release-020), and those of [Overload](#overload), are of commits between releases 0.1.0 (`3867a14`) and 0.2.0 (`a6beb58`).
The others are of `64c0d02`, shortly before release 0.1.0, unless they name a commit. **Those marked † are of `b16ee32` or earlier**, before the [JIT options](jit-and-failover.md) that shorten
a failover and cost 4 to 20% of CPU.

## Release 0.3.0

Releases 0.2.0 (`a6beb58`) and 0.3.0 (`c2111538`) ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores: three nodes of 4 cores, with 16 partitions. Each cell has all three runs.
The command was `bin/measure bench --scale 1,3 --population 200000 --warm-up 20s --duration 15s --verify-sample 5000`.
The stalls are from `bin/measure chaos --scenario kill-leader --faults 3 --scale 0.66 --population 100000 --verify-sample 5000`. In the last of those cells' runs, the CPUs waited over 600 s for their host.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Scale 1: CPU per message, µs | 210, 224, 191 | 238, 214, 271 |
| Scale 1: p99 of a publication, ms | 62, 59, 58 | 58, 62, 69 |
| Scale 3, an overload: messages served per second | 56,131, 65,699, 67,769 | 57,357, 60,071, 54,168 |
| One node's disk at the end, MiB | 2,166, 2,255, 2,320 | 2,497, 2,563, 2,439 |
| Stall at a leader's kill: median / worst of a run, ms | 351 / 446, 435 / 452, 3,963 / 7,288 | 481 / 1,092, 545 / 807, 2,698 / 7,843 |
| Stall after that node's return: worst of a run, ms | 783, 714, 9,139 | 797, 625, 8,404 |
| Jobs that waited for their timeout after three kills | 8, 8, 288 | 16, 23, 109 |

[`bin/worker-faults`](../docs/workers.md#measurements) `--faults 2 --settle 10 --downtime 6 --set warm-up=10s --final-wait 20` ran in the same way, with `ca5448cb`. Jobs ran twice 27, 27 and 28 times on 0.2.0, and 29, 30 and 30 times on 0.3.0,
all but one in pauses. The kills of that trial left one job of 0.3.0 waiting for its timeout, and none of 0.2.0.
With `466ca593` and `--signals KILL --faults 6 --downtime 3 --settle 8 --final-wait 15 --retry-completions --set warm-up=3s`, on 10 or 11 cores, no job ran twice. These waited for their timeout:

| Further options | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| None | 0, 0, 0 | 0, 0, 0 |
| `--workers 20 --threads 34 --rate 200` | 0, 0, 0 | 0, 0, 0 |
| `--workers 12 --rate 240 --backlog 480` | 0, 3, 0 | 12, 0, 0 |

48 nodes, with 512 MiB of heap, 128 MiB of `state-memory` and no warm-up, shared one machine. In `chaos --scenario resize-with-kills --scale 0.03 --population 20000 --workers 200`
they grew from 16 to 64 partitions without a violation. The runs of `c2111538` had a slower host, and whether that explains the difference is unknown.

| Commit | vCPUs | Duration, s | Kills | Failed calls | Longest stall, s | Verified messages |
| --- | --- | --- | --- | --- | --- | --- |
| `f102de42` | 16 | 44 | 3 | 0 | 3.2 | 126,120 |
| `c2111538` | 22 | 95 | 1 | 4 | 12.7 | 145,782 |
| `c2111538` | 16, shared with other tests | 172 | 1 | 104 | 16.6 | 215,915 |

## Release 0.2.0

### Failover

Times are the median / the worst, in ms. The 48 nodes are [shared VMs](#separate-machines) with 64 partitions, at `879c51a0`. A fault came every 14 s, and a node was away for 3 to 5 s.
One VM had been lost, and the idempotency keys of the population were expiring. Without a fault, the longest wait in 3 s was 145 to 283 ms in the median.

| Cluster | Fault | Stall | After the return | Failed gateway's clients | Refusals; errors |
| --- | --- | --- | --- | --- | --- |
| 48 nodes, 200 million, scale 1 | 20 SIGKILLs | 395 / 14,750 | 369 / 9,259 | 213 / 14,947 | 6,118; 1,607 |
| | 20 SIGTERMs | 282 / 712 | 173 / 425 | At most 122 | 0; 0 |
| | 20 SIGSTOPs | 688 / 846 | 218 / 405 | 1,165 / 1,304 | 0; 0 |
| 3 x 4 cores of one machine, 20 million, scale 0.66, `7291a274` | 9 SIGKILLs | 627 / 1,218 | 538 / 1,186 | 587 / 926 | 23; 0 |

Three of the 20 kills hit a node that shared a partition with the lost VM, which left it without a majority until the restart. Without those and the three kills
that followed them, the stall was 357 / 567 ms. A node was ready 25 s after its start. The last row's command is
`bin/measure chaos --scenario kill-leader --population 20000000 --threads 6 --workers 2000 --scale 0.66 --faults 3 --warm-up 40s`, three times.

### Capacity

| Cluster | Messages/s | Publish p50 / p99, ms | CPU per message, µs | Refused |
| --- | --- | --- | --- | --- |
| 3 x 4 cores, 200,000 live, windows of about 10 s, [trap limits of 1](movable-loops.md) | 30,000 | 15 / 49 | 161; about 10% more with the defaults | 0 |
| 48 nodes, 200 million live, during the faults above; CPU after them | 30,000 | 20 / 80 | 1,920 | See above |
| 47 of 48 nodes, 200 million live, 5 minutes, `eacbce18` with the JVM options of 0.2.0 | 180,000 | 66 / 521 | 423 | 0.1% |

A resize from 16 to 64 partitions on 48 nodes, with 20 million live at scale 1 (`ea1590b6`), took 269 s. Publish p99.9 was at most 126 ms and the worst 535 ms, without a refusal.

### A node fails and returns

Three shared VMs of 4 vCPUs, whose speeds differed by a factor of up to 4, held 20 million instances on disks of 24 GB. The load was
`tierflow bench --population 20000000 --workers 2000 --scale S,S,...` in windows of 15 or 30 s, and the fault was SIGKILL. Each row is one run of a commit
from `0122debd` to `879c51a0`. No client had an error. These VMs do not carry scale 0.66 within 100 ms even with all three up.

| Absence | Scale | Ready after its start, s | Received, GB | Peak disk of any node, GiB | Publish p99 of the windows, ms: two nodes; catch-up | Refusals |
| --- | --- | --- | --- | --- | --- | --- |
| 1 minute | 0.4 | 27 | 0.9, log | 18.9 | 63 to 119; 70 to 89 | 0 |
| 1 minute | 0.66 | 49, before readiness stopped waiting for the whole warm-up | 1.6, log | 16.7 | 252 to 482; 306 to 2,255 | 41,000 |
| 10 minutes, while the idempotency keys of the population expired | 0.2 | 414 | 20.2, snapshots: the disks had no room for the log | 20.8 | 89 to 195; 113 to 371 | 0 |
| Empty disk | 0.4 | 268 | 20.8, snapshots | 19.8 | 105 to 124; 87 to 270 | 0 |

A replay that outlasts the warm-up delays the clients of the returning node if its link is the bottleneck: p99 was 370 to 2,030 ms at 200 Mbit/s.
A 1-minute absence is not cheap on overloaded nodes with nearly full disks: with 3 GB free, the log no longer covered it, and the snapshots took 697 s.

With disks of 1,200 MiB that were about 70% full, a returning node was ready after 11 to 18 s. Growing from 4 to 8 partitions took 27 to 39 s, and shrinking to 2 took
50 s or was refused beforehand. No node exited, but up to a fifth of the publications were refused during the growth, while free space was below `min-free-disk`.

### Workers

[`bin/worker-faults`](../docs/workers.md#measurements) ran 200 stock Java workers with default settings, half of them streaming, behind HAProxy at 60 jobs/s.
Three nodes and the workers shared 4 vCPUs. Each row is 20 faults, of `d99f0b2d` unless it names another commit.

| Fault and options | Jobs that waited over 15 s: 0.1.0, 0.2.0 | Longest wait in 0.2.0 | Jobs that ran twice: 0.1.0, 0.2.0 |
| --- | --- | --- | --- |
| SIGTERM, `--direct-workers 4`; `eacbce18` with `--downtime 3 --settle 20 --set warm-up=10s` | 385, 0 | 0.3 s | 380, 0 |
| SIGKILL, `--settle 20` | 1, 0 | 0.4 s | 23, 7 |
| SIGSTOP for 10 s, `--settle 20` | 88, 0 | 4.7 s | 501, 196 |
| SIGKILL with `failed-node-lease=10s` | -, 0 | 10.0 s | -, 8 |
| SIGSTOP with `failed-node-lease=10s` | -, 0 | 5.8 s | -, 185 |

A job runs twice when its completion was sent to the failing node and the handler throws; [a handler that repeats it](../docs/workers.md#when-a-node-stops-or-fails) avoids that.
A stop took 4 to 6.5 s. One minute after a stopped node was ready again, no node had more than 35 of the 100 streams.

| Fault, with the 2,000 workers of `bench` | Setup | Result |
| --- | --- | --- |
| The 20 kills above | 48 nodes, 200 million instances, scale 1 | Of about 15,000 jobs in the 5 s around a kill, 0 to 4 waited for their timeout. p99.9 of each generator and second was within 1 s in 12 kills. The other eight were within 30 s of a loss of a majority |
| 20 of `bench --reconnect-interval 6s` | The same | A generator's workers were all served again after 257 ms in the median and 501 ms at worst. About 80 jobs per fault waited for their timeout |
| 20 of `chaos --scenario kill-leader --scale 0.25` | Three nodes and the generator saturate 8 vCPUs; stall 0.9 s in the median; `45b49478` | p99.9 of those 5 s was within 1 s in 10 kills. In 8, over 0.1% waited for their timeout: 4 jobs per kill in the median, 11 at most |
| 20 of `chaos --scenario reconnect-workers --scale 0.25` | The same | All workers were served again after 1.3 s in the median and 1.7 s at worst. 19 jobs per fault waited for their timeout in the median, 66 at most |

No job ran twice in these four. `bench --case jobs` drained 1,000,000 jobs in 104 s on 4 shared vCPUs, and none was overtaken by more than 66,000 positions.

### Costly input

Three nodes and `tierflow bench --scale 0.03` shared a VM of 8 vCPUs with one costly client. No node exited. Without that client, publish p99 was 15 ms.

| Costly client | Publish p99, ms | At about ten times the size |
| --- | --- | --- |
| 300 MB of variables in one instance | 63 | 44 to 67 |
| A call activity over the transaction limit | 27 | 54 |
| A deployment that is costly to install | 26 | 17 |
| Hundreds of versions of a 3 MB model | 70 | 80 |
| Costly expressions in a multi-instance of 5,000 items | 48 | 40 |
| A costly expression, repeated in one instance | 22 | 33 |
| 10,000 job types | 36 | 33 |
| Stalled uploads | 23 | 24 |
| Hundreds of large creations that await their result | 50 | 47 |
| 300 streams that do not read their large jobs; their client at the lowest CPU priority | 20 to 26 | 43 to 50 |
| A resize from 4 to 256 partitions; back to 4 | 27 to 33; 52 | 6: 2,048 replicas per node are [refused](../docs/api.md#limits) |

Only the shrink changed leaders, by planned transfers.

## One machine

An AMD EPYC (Zen 3) VM with 32 vCPUs, 125 GiB of memory and one ext4 virtual disk, where a synchronous 4 KiB write takes 0.2 to 0.5 ms.
The network is loopback. A core is one vCPU. The cluster has 3 nodes of 4 cores and 16 partitions unless stated.

`bin/measure` starts a fresh cluster, pins each node to its own cores and the generator to the others, runs `bench` or
`chaos`, and prints a summary. Latencies in it are p50/p99/maximum in ms. It needs `taskset` and `jq`.

| Variable | Default | Meaning |
| --- | --- | --- |
| `NODES`, `NODE_CORES`, `PARTITIONS` | 3, 4, 16 | The cluster. |
| `FIRST_CORE`, `LAST_CORE`, `BASE_PORT` | All cores, 26500 | Separate several runs on one machine. |
| `TIERFLOW` | This checkout's | The launcher of the build to measure. |
| `OUTPUT_DIRECTORY` | A temporary one | Holds the nodes' data during the run, and keeps `report.json` and the logs. |

### Long windows

```sh
options="--workers 2000 --threads 6 --verify-sample 5000"
bin/measure bench $options --population 20000000 --scale 1 --warm-up 60s --duration 5m
NODE_CORES=2 bin/measure bench --workload simple --threads 4 --scale 1 --warm-up 70s --duration 5m
```

| Workload | Live instances | Messages/s | Window | p99 of publish / message to job, ms | CPU per message, µs | Memory / disk of a node, GiB | Sustained |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `shipment` | 20 million | 30,000 | 5 min | 37 / 41 | 244 | 2.3 / 17.5 | Yes |
| `shipment`, beside other work on 15 vCPUs | 1 million | 30,000 | 30 min | 59 / 71 | 265 | 2.5 / 9.5 | No |
| `shipment` | 1 million | 45,000 | 5 min | 65 / 73 | 190 | 2.2 / 6.8 | No |
| `shipment` †, 2 runs | 1 million | 45,000 | 5 min | 32-37 / 35-41 | 155-162 | 2.3 / 7.4 | Yes |
| `shipment` † | 1 million | 52,500 | 5 min | 51 / 58 | 156 | 2.3 / 7.9 | No |
| `shipment` †, state 3 times the memory | 12 million | 30,000 | 45 s | 52 / 55 | 251 | 2.8 with the page cache / 8.5 | No |
| `simple` †, 3 x 2 cores | 2,000 | 30,000 | 5 min | 30 / 30 | 106 | 1.7 | Yes |

CPU is that of all three nodes. The page cache holds all state, except in the row that a cgroup limited. Only the 30-minute window includes the
expiry of messages, and it does not separate that cost from the other work. On 3 x 2 cores, `shipment` † has a p99 of 52 ms at 15,000 messages/s and 183 ms at 30,000, in windows of 18 s.

### Latency against load †

![Latency against load](latency.png)

```sh
bin/measure bench $options --population 1000000 --scale 1,1,0.1,0.25,0.5,1,1.25,1.5,1.75,2,2.5 --warm-up 5s --duration 20s
```

| Messages/s | 3,000 | 15,000 | 30,000 | 45,000 | 52,500 | 60,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Publish p50 / p99, ms | 7 / 10 | 10 / 18 | 12 / 23 | 15 / 34 | 19 / 48 | 34 / 161 |
| Message to job p99, ms | 14 | 21 | 25 | 38 | 54 | 177 |
| CPU per message, µs | 676 | 255 | 178 | 166 | 160 | 158 |
| With `--feed`: publish p99, ms | | 20 | 40 | 3,424 | 3,359 | 3,615 |
| With `--feed`: CPU per message, µs | | 230 | 170 | 154 | 150 | 144 |

The first two steps warm the JVMs. The [feed](../docs/api.md#publishing-in-batches) saves little, because jobs cause most of the gRPC cost. Its tail from 45,000/s fits its limit per key,
which the busiest depot exceeds there. The [roofline](roofline.md) has the cost by thread.

### Faults

```sh
bin/measure chaos $options --population 20000000 --scale 1 --scenario kill-leader --faults 20 --warm-up 60s
```

Times are the median / the worst. A fault follows as soon as the cluster is healthy, so under overload it inherits the previous one's backlog.

| Scenario | Live instances | Scale | Faults | Stall, s | Wait after the return, s | Refusals; errors |
| --- | --- | --- | --- | --- | --- | --- |
| `kill-leader` | 100,000 | 1 | 5 | 0.27 / 0.35 | 0.25 / 0.26 | 0; 0 |
| | 20 million | 0.5 | 8 | 1.8 / 4.3 | 0.37 / 2.7 | 370; 0 |
| | 20 million | 1 | 20 | 9.5 / 108 | 47 / 106 | 3.8 million; 93,000 |
| `pause-leader` | 20 million | 1 | 20 | 7.7 / 43 | 8.5 / 57 | 4.2 million; 25,000 |
| `reconnect-workers` | 20 million | 1 | 1 | 9.1; workers served after 1.5 | 32 | 22,000; 9,900 |
| `rolling-restart` | 300,000 | 0.5 | 3 | 0.39 / 0.43 | 0.22 / 0.38 | 0; 0 |
| | 20 million | 1 | 8 | 63 / 100 | 73 / 96 | 2.1 million; 93,000 |
| `replace-node` | 300,000 | 0.5 | 1 | 0.46 | 0.38 | 0; 0 |
| `resize`, 16 to 64 in 231 s | 5 million | 1 | 1 | 0.63; publish p99.9 0.34 | | 0; 0 |

A large population per node [prolongs the stall](jit-and-failover.md#large-populations): a new leader has to load its table files' filters and indexes.
At scale 1, two nodes then have too little spare CPU to drain the backlog.

### Against the first version

The tag `baseline` and `64c0d02` ran alternately, three times each, with 300,000 live instances and two clusters on the machine ([method](baseline.md)).

| | `baseline` | `64c0d02` |
| --- | --- | --- |
| Highest scale with a p99 within 50 ms, in 14 s | 0.75, 0.5, 0.5 | 0.75, 1, 1 |
| CPU per message at that scale, µs | 314, 395, 388 | 253, 195, 188 |
| CPU per message at scale 1, µs | 251, 251, 251 | 214, 195, 188 |
| Stall of 9 kills at scale 1, median (range), s | 34 (9 to 63) | 0.46 (0.33 to 6.2) |
| Served of 90,000 messages/s, second window | 39,000, 36,000, 36,000 | 62,000, 57,000, 57,000 |

The first run of `64c0d02` had the most steal time, all stalls above 0.71 s, and 500,000 refusals. The baseline cannot carry scale 1 on two nodes.

### Overload

Three EPYC VMs of 4 cores on shared hosts, and a generator VM of 8. `shipment --hot-key` with 300,000 live; refusals begin at about 36,000 messages/s.

| Case | Result |
| --- | --- |
| All nodes pause for 10 s at 24,000 messages/s, with `--request-timeout 2s --retry-interval 2s`; three pauses | Goodput is 36,000 to 41,000 a second on average from the second second. The backlog is gone after 16 to 26 s. Single seconds fall to 28,000, and the last seconds towards the offered rate |
| A step from 24,000 to 72,000 messages/s; two runs | Refusals begin in the first second, and 43,000 to 48,000 are served. A refusal takes 35 to 38 ms in the median, and 0.7 to 0.9 s at p99, which misses the target of 200 ms |
| `dispatch`, 1 million live, 13,500 messages/s, `--request-timeout 2s --retry-interval 0s`; 18 kills | Goodput stays above 12,400. The stall is 0.53 s in the median. Two nodes barely carry this load: 12 kills had refusals before the next, and one call waited 16.5 s |

### Bursts †

```sh
bin/measure bench --scale 0.8 --warm-up 40s --case hot-key --size 40000,400000
bin/measure bench --scale 0.2 --warm-up 30s --case buffered --size 10000,100000
bin/measure bench --scale 0.2 --warm-up 30s --case jobs,timers --size 100000,1000000
```

| Burst | Duration, s | With a tenth of the size | p99 of the other keys' jobs, ms |
| --- | --- | --- | --- |
| One key takes 20% of 30,000 messages/s, 400,000 in all | 67, as offered | 6.7 | 26 |
| An instance takes 100,000 buffered messages | 2.5 | 0.34 | 23 |
| Workers take 1 million waiting jobs | 16 | 2.8 | 58; 107 at a tenth |
| 1 million timers are due at once | 19 | 2.2 | 53; 69 at a tenth |

### Single calls †

`bin/measure bench --scale 0.01 --case paths --size 2000,2000`, second pass, 8 calls in flight. Cells are p50 / p99 in ms.

| Path | 150 B of variables | 250 KB |
| --- | --- | --- |
| Publish by gRPC | 5 / 8 | 14 / 31 |
| Publish by REST | 6 / 12 | 15 / 29 |
| Creation | 7 / 13 | 16 / 42 |
| Creation with result | 6 / 12 | 23 / 39 |
| Creation to job, long polling or streaming | 7 / 13 | 15-16 / 25-33 |
| Message to job, same slot | 6 / 11 | 21 / 70 |
| Message to job, another slot | 10 / 15 | 32 / 71 |

A deployment takes 44 ms with one task and 105 ms with 1,000. A new local cluster starts in 4.2 s.

## Separate machines

VMs of 4 vCPUs and 16 GiB on shared hosts. The round trip is 2.5 to 6 ms with a p99 of 9 to 21 ms, and an fsync takes 0.5 to 0.9 ms. A network tunnel, other software
and steal time take about one vCPU of each VM. A request makes up to three round trips in series, so p99 is near 50 ms even at low load.
Each generator, on its own machine, runs its share of the load:

```sh
tierflow bench --address NODES --state /dev/shm/state --shard NAME --population N --scale S --workers W --threads 6 --duration 5m --json
```

| Nodes, partitions † | Live instances | Messages/s | p99 of publish / message to job, ms | CPU per message, µs | Sustained | Highest rate without a refusal, in 14 to 20 s |
| --- | --- | --- | --- | --- | --- | --- |
| 3, 16 | 2 million | 6,000 | 37 / 42 | 597 | Yes | 36,000 |
| | | 9,000 | 51 / 56 | 444 | No | |
| | | 30,000 | 337 / 356 | 221 | No | |
| 12, 24 | 5 million | 22,500 | 45 / 49 | 614 | Yes | 105,000 |
| | | 75,000 | 199 / 211 | 296 | No | |
| 48, 64 | 200 million | 30,000 | 50 / 54 | 1,600 | No | |
| 46 of 48, 64 | 200 million | 90,000 | 117 / 117 | 703 | No | 150,000 |

All of these windows were served without a refusal. On 46 nodes, 238,000 of 240,000 messages/s were served for 20 s, with a p99 of 1.4 s. A node there uses 0.9 vCPUs at any
load, plus 160 µs per message. With 200 million instances it has at most 2.3 GiB resident and 9.6 GiB on disk.

Faults at scale 1, as median / worst in ms. The [journal](large-cluster.md) has the schedules.

| Fault | 48 nodes, 10 million live | 47 nodes, 200 million live †, with the trap options only |
| --- | --- | --- |
| 20 SIGKILLs, half with the control leader | 181 / 595 | 1,057 / 4,152 |
| 20 or 19 SIGTERMs | 175 / 1,520 | 526 / 1,442 |
| 10 SIGSTOPs | 550 / 581 | 1,252 / 4,351 |
| Refusals; errors | 0; 0 | 16; 0 |
| From a node's start until it acknowledges a message | 4,100 / 6,100 | 4,300 / 6,400 |
| Until it is ready | 29,000 / 42,000 | 16,600 / 19,000 |

Most long waits in both columns were leaderships on a JVM that was still compiling. In the first, a node was stopped while its successor was not ready, which
the [rolling restart](../docs/operations.md#rolling-restart) avoids.

| Operation at scale 1 † | Duration | Latency | Refusals; errors |
| --- | --- | --- | --- |
| Resize from 16 to 64 partitions, 48 nodes, 20 million live | 284 s for 16.4 GB | Publish p99.9 at most 189 ms, worst request 413 ms | 0; 0 |
| Rolling restart of 12 nodes, 5 million live | 249 s | Stall 529 / 1,964 ms; 8.2 s after one return | 39,900; 0 |
| Replacement of one of those nodes | 63 s | Worst wait 815 ms | 0; 0 |

After the resize each partition had 256 slots, and 0.975 to 1.037 times the mean of the messages.

## Sizing

Size for one node down. The node counts are derived from the figures above, for `shipment` on nodes of 4 cores; only 3, 12 and 48 were measured.

| Messages/s | Live instances | Nodes | Expect |
| --- | --- | --- | --- |
| 30,000 | Some 100,000 | 3, with dedicated cores | p99 under 50 ms; stalls under 1 s |
| 15,000 | 20 million | 3, with dedicated cores | Stalls of 1 to 4 s |
| 30,000 | 5 million | 12 shared VMs | p99 of about 55 ms |
| 90,000 | 200 million | 48 shared VMs | p99 of about 120 ms |

| Resource | Rule |
| --- | --- |
| CPU | About 160 µs per message over the cluster, plus 0.5 to 0.9 cores per node. Few busy nodes are cheaper than many idle ones. |
| Memory | 2.5 GiB resident per node with the defaults, plus page cache for the state that should not be read from disk. The default `state-memory` holds the [filters and indexes](../docs/storage-format.md#memory) of about 25 million live instances per node. Add 40 bytes for each further one, or lookups become slower. |
| Disk | Per replica, 2 x (910 bytes per instance + 340 bytes per message within its TTL). Per node, add 1.2 GiB of log and `min-free-disk`. |

The disk rule is for `shipment`; add what your variables exceed its 500 and 150 bytes by. For one node with 200,000 instances and 990 messages/s
it gives 732 MiB of state, which varied between 358 and 717 MiB once messages expired (`bench --population 200000 --scale 0.033 --duration 25m`,
`state-memory` 64 MiB, 4 shared vCPUs, release 0.3.0 in development). Release 0.2.0 had at most 505 MiB, because it [trained compression dictionaries](../docs/storage-format.md#compression).
The factor 2 is room for overwritten records. With less space, a node compacts more often and keeps less log for an absent node:
on 0.2.0, 20 million instances at 12,000 messages/s needed 16 GB without the factor, and took 17 to 23 GB of a disk with 25 GB.

## Targets

These are the results of release 0.1.0.

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| Stall, leader killed, scale 1 | Median 200 ms, worst 500 ms | 181 and 595 ms on 48 nodes with 10 million live, with 19 of 20 within 500 ms; at worst 108 s on three with 20 million live | Missed |
| Stall, leader paused or cut off | Worst 1.5 s | Paused: 581 ms on 48 nodes; 43 s on three with 20 million. Cut off †: 1,197 ms in 23 faults on 48 nodes with 5 million | Met on 48 nodes with up to 10 million |
| Stall, planned handover or restart | Worst 200 ms | Median 175 ms, worst 1,520 ms on 48 nodes | Missed |
| Record and engines caught up, control leader lost too | 5 s | 0.4 s in the [audit](audit.md#the-final-run-on-48-machines) on 48 nodes | Met |
| Elections in 30 minutes of full load | 0 | 0 on three nodes | Met |
| 2,000 workers reconnect | 3 s | 1.5 s at scale 1 with 20 million live, one fault | Met |
| Scale 1 sustained, 20 million live | 3 nodes x 4 cores | p99 41 ms, before any message expires | Met |
| CPU per message at the highest sustained load | 200 µs | 244 µs with 20 million live; 188 to 195 µs with 300,000, in short windows; 155 to 162 µs † with 1 million | Missed with 20 million |
| 48 nodes, 64 partitions | Scale 3 with one node down | † All served with two down, but p99 117 ms | Missed |
| Live instances at scale 1, 48 nodes | 200 million | † All served, p99 54 ms | Held; p99 missed by 4 ms |
| Node memory | Fixed by configuration | 2.0 to 2.6 GiB from 1 to 200 million in the cluster, with at most 20 million per node | Met |
| Restart to serving, full population | 10 s | † Answers within 6.4 s and votes within 7.1 s with 200 million. Ready after 29 s, at worst 42 s | Met for answers; missed for readiness |
| Resize 16 to 64: latency | p99.9 250 ms, worst 2 s | † 189 and 413 ms on 48 nodes; 339 and 627 ms on three | Met on 48 nodes |
| Resize 16 to 64: duration | 10 minutes at 20 million | † 284 s | Met |
| Twice the sustained load | 90% of it served, the rest refused at once | More than the sustained load is served. Refusals have a p99 under 140 ms once the limit has settled, but of seconds in the first 20 s | Throughput met; onset missed |

With up to 1,000 simulated nodes, [idle traffic per node](scale-limits.md) stays constant. The first limit is that losing a tenth of the nodes at once stops about 3% of
the partitions, unless zones separate their replicas.

## Release 0.3.0 alone

Three runs of `bin/measure bench --scale 1,3 --population 200000 --warm-up 20s --duration 15s --verify-sample 5000` took 238, 214 and 271 µs per message at scale 1, with a p99 of 58, 62 and 69 ms, and served
57,357, 60,071 and 54,168 messages/s at scale 3. [Its kills](failover-benchmark.md) stalled for 425 ms in the median and 746 ms at worst, before the generator's [last correction](failover-chain.md#changes).

## Release 0.2.0 on 48 machines

These figures are of release 0.2.0 in development, on VMs of 4 vCPUs and 16 GiB on shared hosts. The round trip is 2.5 to 6 ms with a p99 of 9 to 21 ms, and an fsync takes 0.5 to 0.9 ms. A network tunnel, other software
and steal time take about one vCPU of each VM. A request makes up to three round trips in series, so p99 is near 50 ms even at low load.
Each generator, on its own machine, runs its share of the load:

```sh
tierflow bench --address NODES --state /dev/shm/state --shard NAME --population N --scale S --workers W --threads 6 --duration 5m --json
```

48 nodes with 64 partitions held 200 million instances at scale 1. One VM had been lost, a fault came every 14 s, and a node was away for 3 to 5 s. Times are the median / the worst, in ms.

| Fault | Stall | After the return | Failed gateway's clients | Refusals; errors |
| --- | --- | --- | --- | --- |
| 20 SIGKILLs | 395 / 14,750 | 369 / 9,259 | 213 / 14,947 | 6,118; 1,607 |
| 20 SIGTERMs | 282 / 712 | 173 / 425 | At most 122 | 0; 0 |
| 20 SIGSTOPs | 688 / 846 | 218 / 405 | 1,165 / 1,304 | 0; 0 |

Three of the 20 kills hit a node that shared a partition with the lost VM, which left it without a majority until the restart. Without those and the three kills
that followed them, the stall was 357 / 567 ms. A node was ready 25 s after its start.

| Load | Result |
| --- | --- |
| Scale 1, during those faults | Publish p50 / p99 of 20 / 80 ms; 1,920 µs of CPU per message |
| 180,000 messages/s on 47 nodes, for 5 minutes | 66 / 521 ms; 423 µs; 0.1% refused |
| A resize from 16 to 64 partitions, with 20 million live at scale 1 | 269 s. Publish p99.9 at most 126 ms, the worst 535 ms, no refusal |

## Release 0.4.0 in development, on one machine

### Capacity

`bin/measure bench --scale 1,3 --population 200000 --warm-up 20s --duration 15s --verify-sample 5000`, with one run of 4a53ce9c between two of 0.3.0. No message expires in such a window.
4a53ce9c records history by default, and 0.3.0 has none. Its figures here and for a kill are of 4a53ce9c, which still aligned its timers and had an earlier overload detector.

| Measure | 4a53ce9c | 0.3.0 |
| --- | --- | --- |
| Scale 1: CPU per message of all three nodes, µs | 171 | 214, 226 |
| Scale 1: median and p99 of a publication, ms | 14 and 54 | 17 and 61, 17 and 58 |
| Scale 3, an overload: messages served per second | 65,117 | 56,880, 54,211 |
| Scale 3: p99 of a refusal, ms | 2,224 | 127, 428 |

### A leader's kill

Both releases ran alternately under the same load generator, in three runs of three kills each. A run's first kill is usually its slowest.

```sh
bin/measure chaos --workers 2000 --threads 6 --verify-sample 3000 --scenario kill-leader --faults 3 --scale 0.66 --population 200000 --warm-up 20s
```

| Median / worst | 4a53ce9c | 0.3.0 |
| --- | --- | --- |
| Stall, ms | 187 / 273 | 447 / 724 |
| Wait of the dead gateway's clients, ms | 230 / 341 | 413 / 711 |
| Stall at that node's return, ms | 195 / 352 | 461 / 741 |
| Until p99 is under 50 ms again, s | 0.15 / 0.3 | 8.3 / 9.6 |
| Jobs that waited for their timeout, per kill | 3 / 8 | 9 / 12 |
| Refusals per run | 0 / 1 | 0 / 1 |

In six kills of a later build, with tracing and `--downtime 1s --fault-interval 4s`, the stall was 181 / 262 ms. The node led again after 16 to 18 s, and its return stalled requests for 179 to 395 ms.
[The journal](failover-order.md) has those runs.
