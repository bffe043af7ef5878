# Measurements during the development of release 0.4.0

This is [the manual's page](../docs/performance.md) before the release's last changes. "This release" is a build of that time. [Earlier runs](past-runs.md) end with release 0.3.0.

## Capacity

`bin/measure bench --scale 1,3 --population 200000 --warm-up 20s --duration 15s --verify-sample 5000`, in three alternating runs of each release under one load generator. No message expires in such a window.
This release (ae63526c) records history by default, and 0.3.0 has none. The host withheld CPU time in some runs, so the third pair is the best comparison.

| Measure, in the order of the runs | This release | 0.3.0 |
| --- | --- | --- |
| Scale 1: CPU per message of all three nodes, µs | 215, 212, 171 | 331, 264, 225 |
| Scale 1: median of a publication, ms | 20, 18, 15 | 500, 17, 16 |
| Scale 1: p99 of a publication, ms | 420, 65, 45 | 2,527, 64, 60 |
| Scale 1: refusals | 1, 0, 0 | 75,851, 0, 0 |
| Scale 3, an overload: messages served per second | 70,451, 57,707, 71,227 | 32,713, 55,617, 65,562 |
| Scale 3: p99 of a refusal, ms | 169, 102, 52 | 1,237, 147, 177 |
| Elections in the whole run | 0, 0, 12 | 0, 0, 0 |
| CPU seconds that the host withheld | 399 and 118, each with the kills below; 1 | 1,210, 9, 1 |

**With 5 million instances, none of the measured loads was sustained.** The three nodes share one disk, to which they wrote 400 to 670 MB/s, and the index was probably still catching up with the population. This is one run, with 137 elections:

```sh
bin/measure bench --population 5000000 --workers 2000 --threads 8 --message-ttl 5m --scale 1,1,1.5,2,2,1.5,1.5,1 --warm-up 8s --duration 41s --verify-sample 1000
```

| Scale | Messages expire | Served per second | Publish p50 / p99, ms | CPU per message, µs |
| --- | --- | --- | --- | --- |
| 1, twice | No | All | 17 / 113; 17 / 112 | 207; 209 |
| 1.5, twice | No | All; 44,671 | 26 / 380; 85 / 2,363 | 181; 182 |
| 2, twice | No | 49,801; 48,940 | 179 / 3,916; 125 / 4,037 | 174; 181 |
| 1.5 | Yes | 34,771 | 180 / 3,045 | 214 |
| 1 | Yes | All | 30 / 608 | 212 |

## A leader's kill

This release (ae63526c) had two runs of three kills. 0.3.0 had three such runs, in an earlier series.

```sh
bin/measure chaos --workers 2000 --threads 6 --verify-sample 3000 --scenario kill-leader --faults 3 --scale 0.66 --population 200000 --warm-up 20s
```

| Median / worst | This release | 0.3.0 |
| --- | --- | --- |
| Stall, ms | 192 / 237 | 447 / 724 |
| Wait of the dead gateway's clients, ms | 230 / 341, on 4a53ce9c | 413 / 711 |
| Stall at that node's return, ms | 292 / 695 | 461 / 741 |
| Until p99 is under 50 ms again, s | 0.18 / 0.25 | 8.3 / 9.6 |
| Jobs that waited for their timeout, per kill | 4 / 5 | 9 / 12 |
| Refusals per run | 0 / 0 | 0 / 1 |

The cluster was healthy again after 20 to 26 s. [The journal](failover-order.md) traces a failover's steps.

With 20 million instances, release 0.2.0 stalled for 627 / 1,218 ms under an [earlier benchmark](failover-benchmark.md); this release has not been measured at that size. On a host that withheld its CPUs, 0.3.0 stalled for up to 7.8 s.

Other scenarios at the same load, on builds during this release's development:

| `--scenario` | Stall of each fault, ms |
| --- | --- |
| `kill-beside-cold-node` | 336, with one refusal |
| `rolling-restart` | 271, 221, 294, 223 |
| `pause-leader` | 592, 721 |

## 48 nodes

48 nodes with 64 partitions, 2,000 workers and 50,000 instances shared the machine with the generator. The figures are windows of 6 s in one run, after 3 minutes of load.
The build had the pacing of 0.4.0, but not yet its cheaper engine and gRPC server, or its history. It also aligned its timers, without which idle nodes use about 1.4 cores more in all. [The journal](node-cost.md) has the method. This command measures the same loads:

```sh
NODES=48 PARTITIONS=64 SHARED_CORES=27 bin/measure bench --scale 0.5,1,1,0.1 --workers 2000 --threads 4 --population 50000 --warm-up 60s --duration 20s --verify-sample 1000
```

| Messages/s | Cores of all nodes | Publish p50 / p99, ms |
| --- | --- | --- |
| None; with 2,000 idle workers | 2.1; 3.0 | |
| 3,000 | 11.8 | 3.5 / 23 |
| 3,000, with `min-loop-period=4ms` (another run) | 8.8 | 24 / 70 |
| 30,000: all served, but not sustained | 23.3 | 51 / 199; 80 / 376 a minute earlier |

Each JVM compiles for about 40 CPU seconds. Until then, the nodes use up to 30 cores even at 3,000 messages/s, and p99 is up to 2.4 s.

48 nodes of release 0.3.0, with 512 MiB of heap, 128 MiB of `state-memory` and no warm-up, shared one busy machine. In two runs of `chaos --scenario resize-with-kills --scale 0.03 --population 20000 --workers 200`
they grew from 16 to 64 partitions, with one kill each.

| vCPUs | Duration, s | Failed calls | Longest stall, s |
| --- | --- | --- | --- |
| 22 | 95 | 4 | 12.7 |
| 16, shared with other tests | 172 | 104 | 16.6 |

## Separate machines

These are single runs of this release in development, before its cheaper engine, reads and compaction unless stated. The machines are VMs of 4 vCPUs, 16 GiB and 24 GB of disk in three zones.
Their shared hosts withheld 0.6 vCPUs on average and over 2 from the worst, and a network tunnel took 0.8. The round trip was 3.3 ms with a p99 of 29 ms, and an fsync took 0.4 ms.
Without any fault, the longest wait in 3 s was about 380 ms. [The journal](where-the-time-goes.md) splits these times into their stages.

Each of six generators, on its own machine, runs its share of the load. A percentile is that of the worst one.

```sh
tierflow bench --address NODES --state /dev/shm/state --shard NAME --population N --scale S --workers W --threads 6 --timeline --json
```

| 48 nodes, 64 partitions, 200 million live | Result |
| --- | --- |
| Creating the population | 40 minutes; 14 GB of disk and 2 GiB of memory per node |
| Scale 1, for 2 minutes | Publish p50 / p99 of 27 / 140 ms; 1,490 µs of CPU per message |
| 21 kills at scale 1, median / worst | Stall 522 / 1,543 ms. Record and engines matched after 1.5 / 3.0 s. The node led again after 37 / 57 s. No refusal or error |
| One more kill, of two nodes of a group | Stall 5,930 ms, until their restart |
| One node down: 150,000 and 300,000 messages/s offered, for 30 s | 145,000 and 243,000 served, with a p99 of 2 s. The rest was refused |
| 100,000 messages/s with `--hot-key` | 0.16% refused; 67 / 640 ms |
| `relay` at 30,000 and 60,000 messages/s | All served at 108 / 450 ms; 57,400 served, with 369 errors |
| Searches | Refused: the [index](../docs/history.md#settings) cannot hold that many instances |

With the cheaper engine and only 4 million instances, all 48 nodes served 150,000 messages/s without a refusal at 74 / 434 ms, and 295,500 of 300,000, at 250 µs per message.

| Resize at scale 1, with `move-rate=288MiB` | Moved | Duration | Publish p99 / p99.9, ms |
| --- | --- | --- | --- |
| 16 to 64 partitions, 8.7 million live | 8.7 GB | 85 s | 196 / 311 |
| 64 to 96 partitions, 200 million live, with three kills | 79 GB | 374 s for 90%; stopped after 497 s at 99.9% | 331 / 1,001 |

At the default rate, release 0.2.0 grew from 16 to 64 partitions with 20 million live in 269 s, with a p99.9 of 126 ms on quieter hosts. That rate would need about 50 minutes for 200 million.

## The loss of a zone at peak load

A zone fell silent, and about a minute later a node of another zone was killed and started. No acknowledged work was lost, and no operator acted.
The 6 nodes have the ratios of 400 million instances and 100,000 messages/s on 48; they ran the cheaper engine, without the index, on nearly full disks. `chaos --scenario lose-zone-and-restart` injects these faults on one machine.

| | 48 nodes | 6 nodes |
| --- | --- | --- |
| Messages/s; workers; live instances | 100,000; 6,000; 200 million | 12,500; 750; 47.8 million |
| Stall at the loss; wait of that zone's clients, ms | 2,246; 3,326 | 696; 1,546 |
| p99 at the gateways before, and 30 s after, ms | 240; 420 | 190 to 330; 450 to 890 |
| Stall of the restarted node's partitions, ms | 5,697 | 11,216 |
| Refused | 0.1% | 9%, mostly for full disks after the zone's return |

In another run on 6 nodes, a survivor was still receiving a snapshot when the zone failed. That partition stopped for 103 s, until the zone returned.

## A node fails and returns

Three shared VMs of 4 vCPUs, whose speeds differed by a factor of up to 4, held 20 million instances on disks of 24 GB. The load was
`tierflow bench --population 20000000 --workers 2000 --scale S,S,...` in windows of 15 or 30 s, and the fault was SIGKILL. Each row is one run
of release 0.2.0 in development. No client had an error. These VMs do not carry scale 0.66 within 100 ms even with all three up.

| Absence | Scale | Ready after its start, s | Received, GB | Peak disk of any node, GiB | Publish p99 of the windows, ms: two nodes; catch-up | Refusals |
| --- | --- | --- | --- | --- | --- | --- |
| 1 minute | 0.4 | 27 | 0.9, log | 18.9 | 63 to 119; 70 to 89 | 0 |
| 1 minute | 0.66 | 49 | 1.6, log | 16.7 | 252 to 482; 306 to 2,255 | 41,000 |
| 10 minutes, while the idempotency keys of the population expired | 0.2 | 414 | 20.2, snapshots: the disks had no room for the log | 20.8 | 89 to 195; 113 to 371 | 0 |
| Empty disk | 0.4 | 268 | 20.8, snapshots | 19.8 | 105 to 124; 87 to 270 | 0 |

A replay that outlasts the warm-up delays the clients of the returning node if its link is the bottleneck: p99 was 370 to 2,030 ms at 200 Mbit/s.
A 1-minute absence is not cheap on overloaded nodes with nearly full disks: with 3 GB free, the log no longer covered it, and the snapshots took 697 s.

With disks of 1,200 MiB that were about 70% full, a returning node was ready after 11 to 18 s. Growing from 4 to 8 partitions took 27 to 39 s, and shrinking to 2 took
50 s or was refused beforehand. No node exited, but up to a fifth of the publications were refused during the growth, while free space was below `min-free-disk`.

## Workers

[`bin/worker-faults`](../docs/workers.md#measurements) ran 200 stock Java workers with default settings, half of them streaming, behind HAProxy at 60 jobs/s.
Three nodes of release 0.2.0 in development and the workers shared 4 vCPUs. Each row is 20 faults, and no job waited over 15 s.

| Fault and options | Longest wait for a job, s | Jobs that ran twice |
| --- | --- | --- |
| SIGTERM, `--direct-workers 4 --downtime 3 --settle 20 --set warm-up=10s` | 0.3 | 0 |
| SIGKILL, `--settle 20` | 0.4 | 7 |
| SIGSTOP for 10 s, `--settle 20` | 4.7 | 196 |
| SIGKILL with `failed-node-lease=10s` | 10.0 | 8 |
| SIGSTOP with `failed-node-lease=10s` | 5.8 | 185 |

A job runs twice when its completion was sent to the failing node and the handler throws; [a handler that repeats it](../docs/workers.md#when-a-node-stops-or-fails) avoids that.
With a backlog (`--workers 12 --rate 240 --backlog 480`), release 0.3.0 left 12, 0 and 0 jobs waiting for their timeout in three runs of 6 kills.

## History

Per message of `shipment`, on one core of the busy machine. The first three rows are from [`ShipmentBenchmark 800`](../docs/state-layout.md#cost) with `-Dengine.historyLevel=LEVEL`,
and the last two from `IndexBenchmark FILE 300000 LEVEL` in the tests of `history`, at 30,000 messages/s.

| Measure | `instances` | `elements` | `variables` |
| --- | --- | --- | --- |
| Further puts, beside 1.87 | 0.29 | 1.16 | 1.16 |
| Their bytes before compression, beside 1,000 | 27 | 470 | 780 |
| Further allocation in the engine | 0.5 KB | 4 KB | Not measured |
| CPU of the index, on one node | 7 to 9 µs | Over 100 µs | Not measured |
| Bytes that the index writes | 1,500 | Over 17,000 | Not measured |

Three nodes of 3 cores with 200,000 instances at scale 1 took 149, 145 and 142 µs per message at `instances`, and 126, 144 and 128 with the history off, in alternating runs on a busy machine.
The index's thread took 7 to 8 µs of that, and 10 to 13 on a node with 5 million instances. At `elements`, which `tierflow local start` chooses, it took 150 µs, so measure with `--history-level instances`.

| Searches and exports | Figure | Method |
| --- | --- | --- |
| A page with its total | 1 to 165 ms. A pattern that starts with `*`: 1.3 to 1.6 s | `IndexBenchmark FILE 5000000 ELEMENTS`: the index alone, with 5 million running instances, three runs each |
| Counts by element: of all instances; the running ones; those with incidents | 4 to 8; 24 to 30; 43 to 46 ms | The same. Other filters read every matching row |
| A change shows in searches | Medians of 0.5, 0.6 and 1.0 s; worst 1.2, 2.0 and 1.6 s | `NODES=1 NODE_CORES=2 bin/measure-history searches --scale 0.1 --population 200000`: three windows of about 20 changes. Builds shared the cores, and the load was not sustained |
| Beside that load: a page; counts by element; the three requests of an instance's history | Worst 54; 45; 169 ms | The same |
| An event reaches a consumer of Kafka | p99 227, 229 and 232 ms | `NODES=1 NODE_CORES=1 bin/measure-history kafka --scale 0.03 --population 3000`: 5,300 events/s. At scale 0.05, on cores so busy that the node refused calls, the export did not catch up: p99 over 100 s |

Neither lag has been measured on 3 x 4 cores or at scale 1.

## Five million instances at the release

**With 5 million instances, none of the measured loads was sustained.** This is one run of f20ebdf5, without an election. The host withheld 1,203 CPU seconds in 651 s, and the disk that the three nodes share
took over 50 ms for about two fsyncs per node and second in the last window. After the population's creation and a restart, two runs of `bench --state D --population 5000000 --workers 2000 --threads 8 --message-ttl 5m` followed each other:
one with `--scale 1,2,1.5,1 --warm-up 14s --duration 50s`, and one with `--scale 1 --warm-up 30s --duration 5m`.

| Scale | Window | Served per second | Publish p50 / p99, ms | CPU per message, µs | Disk writes, MB/s |
| --- | --- | --- | --- | --- | --- |
| 1, just after the restart | 50 s | 29,398 | 77 / 943 | 297 | 294 |
| 2 | 50 s | 39,024 | 453 / 3,914 | 221 | 414 |
| 1.5 | 50 s | 39,921 | 351 / 3,537 | 207 | 434 |
| 1 | 50 s | 29,988 | 18 / 680 | 234 | 378 |
| 1, while messages expire | 5 minutes | 29,704 | 33 / 1,820 | 250 | 372 |

On a quiet host, an earlier build with its index paused had a p99 of 44 ms at scale 1, in a window of 12 s, and served 59,000 messages/s of scale 2. [The journal](tail-at-five-million.md) has those runs. Give each node its own disk.

### Twenty kills

Two runs of faaf7569 had 20 kills with 5 million instances, in three zones. The state fitted into the page cache. Each run began with a restart of all nodes, and the same node was killed each time.
The first run ended before any message expired. The second had `--downtime 2s`, and expired messages as a steady load does.

```sh
export KEEP_DATA=1 OUTPUT_DIRECTORY=/var/tmp/large STATE_DIRECTORY=/dev/shm/state ZONES=a,b,c
NODE_CORES=8 bin/measure bench --population 5000000 --threads 6 --workers 600 --scale 0.01 --warm-up 0 --duration 1s --verify-sample 10
bin/measure chaos --scenario kill-leader --faults 14 --downtime 1s --fault-interval 2s --scale 0.66 --workers 2000 --warm-up 24s --verify-sample 1000
```

| Median / worst, ms | All 20 | 14 without expiry | 6 with expiry |
| --- | --- | --- | --- |
| Stall | 213 / 823 | 182 / 535 | 438 / 823 |
| Wait of the dead gateway's clients | 213 / 1,226 | 176 / 548 | 609 / 1,226 |
| Stall at that node's return | 335 / 891 | 316 / 492 | 541 / 891 |
| Until p99 is under 50 ms again | 175 / 1,250 | 150 / 500 | 450 / 1,250 |
| Jobs that waited for their timeout, a count | 2 / 33 | 2 / 5 | 8 / 33 |

No call was refused or failed. The node listened about 3 s after its start, was ready after 23 to 24 s, and led after 27 to 34 s.
With only 200,000 instances, release 0.3.0 stalled for 447 / 724 ms and for 461 / 741 ms at the return, and p99 needed 8.3 / 9.6 s.
The journal traces [a failover](failover-order.md) and [a return](node-return.md).
