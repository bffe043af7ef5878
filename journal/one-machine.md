# Load and latency on one machine

Measured on commit `b16ee32`, except for the last section, with default settings: replication factor 3, fsync, 16 partitions, loopback without TLS. The machine is an
AMD EPYC VM with 32 vCPUs, 125 GiB and one ext4 disk that ran nothing else. A synchronous 4 KiB write took 0.23 to 0.45 ms, and the page
cache held all state. The runs were spread over two such VMs. Each node has 4 cores unless stated, and the generator has the rest.

Each command ran **once** unless stated, on a fresh cluster. No run had a violation or an election. Latencies are p50 / p99 / maximum
in ms, CPU is per message over all nodes, and rows are in the order of their steps.

```sh
options="--population 1000000 --workers 2000 --threads 6 --verify-sample 5000"
```

## Latency against load

```sh
bin/measure bench $options --scale 1,1,0.1,0.25,0.5,1,1.25,1.5,1.75,2,2.5 --warm-up 5s --duration 20s
```

| Offered/s | Served | Publish | Message to job | CPU, us |
| --- | --- | --- | --- | --- |
| 30,000, cold JVMs | All | 13 / 65 / 158 | 14 / 71 / 182 | 235 |
| 30,000 | All | 12 / 26 / 57 | 13 / 28 / 57 | 179 |
| 3,000 | All | 7 / 10 / 21 | 7 / 14 / 24 | 676 |
| 7,500 | All | 9 / 14 / 26 | 9 / 18 / 26 | 378 |
| 15,000 | All | 10 / 18 / 33 | 11 / 21 / 32 | 255 |
| 30,000 | All | 12 / 23 / 39 | 12 / 25 / 42 | 178 |
| 37,500 | All | 13 / 28 / 55 | 14 / 31 / 60 | 170 |
| 45,000 | All | 15 / 34 / 81 | 16 / 38 / 82 | 166 |
| 52,500 | All | 19 / 48 / 105 | 20 / 54 / 127 | 160 |
| 60,000 | All | 34 / 161 / 447 | 37 / 177 / 771 | 158 |
| 75,000 | 49,400 | 166 / 4,940 / 8,897 | 182 / 5,030 / 8,897 | 214 |

## Five-minute windows

```sh
bin/measure bench $options --scale 1.5 --warm-up 50s --duration 5m --timeline    # twice, and once with --scale 1.75
```

| Messages/s | Sustained | Publish | Message to job | CPU, us | Resident MiB | Disk of a node, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 44,994 | Yes | 15 / 37 / 187 | 16 / 41 / 249 | 162 | 2,322 | 7,588 |
| 45,023 | Yes | 14 / 32 / 80 | 15 / 35 / 96 | 155 | 2,324 | 7,513 |
| 52,489 | No | 18 / 51 / 135 | 20 / 58 / 171 | 156 | 2,334 | 8,057 |

None had a refusal. All include compaction, but end before the first message expires after 10 minutes.
In the first row, the nodes use 7.3 of 12 cores. In percent of one core over all nodes: partition loops 186, `gateway-io` 163, `read` 118,
main loops 81, `state-flush` 57, `log-writer` 40, compaction 39, `state-writer` 34, GC 12.

## Overload

```sh
bin/measure bench $options --scale 1.5,1.5,3,3,3.5,1.5 --warm-up 5s --duration 20s
bin/measure bench $options --scale 1,1.5,3,3,3 --warm-up 5s --duration 20s
```

| Offered/s | Served | Publish | Refusals | Refusal latency | CPU, us |
| --- | --- | --- | --- | --- | --- |
| 45,000, cold JVMs | 43,400 | 18 / 2,355 / 3,162 | 35,505 | 14 / 167 / 293 | 199 |
| 45,000 | All | 14 / 31 / 68 | 0 | | 146 |
| 90,000 | 56,100 | 241 / 4,964 / 5,943 | 653,312 | 577 / 3,074 / 3,793 | 187 |
| 90,000 | 74,200 | 231 / 1,447 / 2,324 | 324,235 | 15 / 137 / 228 | 136 |
| 105,000 | 74,100 | 188 / 1,694 / 2,466 | 634,592 | 16 / 119 / 194 | 136 |
| 45,000 | All | 16 / 47 / 102 | 0 | | 171 |
| Second run: 30,000, cold JVMs | All | 12 / 195 / 837 | 0 | | 215 |
| 45,000 | All | 14 / 30 / 93 | 0 | | 142 |
| 90,000 | 49,000 | 2,783 / 7,533 / 19,087 | 837,208 | 2,443 / 5,304 / 7,279 | 218 |
| 90,000 | 69,500 | 230 / 2,263 / 3,285 | 419,151 | 13 / 1,103 / 2,016 | 143 |
| 90,000 | 70,700 | 165 / 2,003 / 2,621 | 394,924 | 13 / 124 / 217 | 143 |

Throughput stays above the sustained load. The onset is the problem: in the first window at 90,000/s, requests wait for up to 6 s,
refusals take up to 3.8 s, and the generator skipped 39,031 arrivals. The step to 75,000/s above shows the same, with refusals after
79 / 1,993 / 2,630 ms and 17,350 skipped arrivals. The generator's own lag was 45 ms at p99 in both.
The second run's onset was worse: a publish waited for 19 s and a job for 41 s, with 63,983 skipped arrivals and a generator lag of 301 ms.
The cause was not isolated. In the step to 75,000/s, GC took 57% of a core and C2 46%, against 21% and 12% in the step before.

## Single paths

```sh
bin/measure bench --scale 0.01 --case paths --size 2000,2000
```

Cells are p50 / p99 with 8 calls in flight: the second pass, then the first in parentheses. A pass has 2,000 small calls and 200 large ones.

| Path | 150 B | 250 KB |
| --- | --- | --- |
| `publish-grpc` | 5 / 8 (5 / 8) | 14 / 31 (15 / 29) |
| `publish-rest` | 6 / 12 (7 / 17) | 15 / 29 (16 / 58) |
| `creation` | 7 / 13 (7 / 14) | 16 / 42 (18 / 78) |
| `with-result` | 6 / 12 (7 / 13) | 23 / 39 (24 / 44) |
| `long-polling` | 7 / 13 (8 / 13) | 15 / 25 (17 / 34) |
| `streaming` | 7 / 13 (7 / 13) | 16 / 33 (17 / 39) |
| `same-slot` | 6 / 11 (7 / 13) | 21 / 70 (21 / 44) |
| `cross-slot` | 10 / 15 (10 / 14) | 32 / 71 (29 / 62) |

A deployment of 1 task takes 44 / 49 (44 / 55), and of 1,000 tasks 105 / 134 (112 / 228), over 20 calls each.
`tierflow local start` of a fresh cluster on 12 cores returned after 4.24, 4.16 and 4.18 s, without an AOT cache.

## Three nodes of 2 cores

```sh
NODE_CORES=2 bin/measure bench --workload simple --threads 4 --scale 0.5,0.75,0.5,0.75,1,1.25,1.5 --warm-up 5s --duration 18s
NODE_CORES=2 bin/measure bench $options --scale 0.4,0.5,0.25,0.5,0.75,1 --warm-up 5s --duration 18s
```

| Workload | Messages/s, all served | Publish | Message to job | CPU, us |
| --- | --- | --- | --- | --- |
| `simple` | 15,000, cold JVMs | 16 / 191 / 389 | 17 / 187 / 368 | 358 |
| | 22,500 | 10 / 28 / 64 | 10 / 29 / 62 | 139 |
| | 15,000 | 8 / 17 / 35 | 8 / 17 / 32 | 149 |
| | 22,500 | 9 / 25 / 91 | 9 / 25 / 64 | 124 |
| | 30,000 | 11 / 35 / 85 | 11 / 35 / 79 | 112 |
| | 37,500 | 14 / 66 / 126 | 15 / 66 / 128 | 109 |
| | 45,000 | 21 / 132 / 230 | 21 / 134 / 231 | 100 |
| `shipment` | 12,000, cold JVMs | 23 / 254 / 452 | 26 / 267 / 473 | 441 |
| | 15,000 | 13 / 52 / 136 | 13 / 55 / 129 | 261 |
| | 7,500 | 10 / 27 / 55 | 11 / 28 / 63 | 392 |
| | 15,000 | 12 / 49 / 179 | 13 / 52 / 175 | 251 |
| | 22,500 | 15 / 84 / 218 | 16 / 86 / 233 | 196 |
| | 30,000 | 27 / 170 / 317 | 30 / 183 / 399 | 169 |

`simple` sustains scale 1 on these 6 cores: 29,992 messages/s, publish 10 / 30 / 133, message to job 10 / 30 / 129, 106 us per
message and 1,766 MiB resident. Loads between this and the failed step of 37,500/s were not tried.

```sh
NODE_CORES=2 bin/measure bench --workload simple --threads 4 --scale 1 --warm-up 70s --duration 5m --timeline
```

## Feed against unary calls

```sh
bin/measure bench $options --feed --scale 1,1,0.5,1,1.5,1.75,2,2.5 --warm-up 5s --duration 20s
```

The unary figures are those of [the first table](#latency-against-load), from the other VM.

| Offered/s | Served | Publish | Job p99 | Skipped | CPU, us | Unary: publish p99 | Unary: CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000, cold JVMs | 29,900 | 14 / 3,383 / 4,448 | 805 | 1,693 | 230 | 65 | 235 |
| 30,000 | All | 13 / 41 / 93 | 25 | 0 | 164 | 26 | 179 |
| 15,000 | All | 11 / 20 / 39 | 20 | 0 | 230 | 18 | 255 |
| 30,000 | All | 13 / 40 / 91 | 26 | 0 | 170 | 23 | 178 |
| 45,000 | 44,800 | 17 / 3,424 / 4,350 | 1,339 | 2,543 | 154 | 34 | 166 |
| 52,500 | 52,100 | 24 / 3,359 / 4,106 | 1,691 | 7,382 | 150 | 48 | 160 |
| 60,000 | 59,400 | 89 / 3,615 / 4,547 | 2,423 | 11,655 | 144 | 161 | 158 |
| 75,000 | 73,200 | 1,094 / 5,906 / 7,127 | 4,784 | 37,322 | 127 | 4,940 | 214 |

The feed saves 4 to 10% of CPU up to 60,000/s, about as much as two unary runs differ. `gateway-io` falls from 161% of a core to 108% at
45,000/s. But it holds 50 ms only up to 30,000/s, against 45,000/s for unary calls. At 45,000/s the median stays at 17 ms while some
messages wait for 3 to 4 s, with 7 of 12 cores busy and no refusal. That suggests a limit per stream; the cause was not isolated by a run.
The rule of one message in flight per key and stream predicts it: the busiest depot gets 270 messages/s at 30,000/s and 400 at 45,000/s,
and six streams carry 6 / 13 ms = 460 and 6 / 17 ms = 350.

## Bursts

```sh
bin/measure bench --scale 0.8 --warm-up 40s --case hot-key --size 40000,400000
bin/measure bench --scale 0.2 --warm-up 30s --case buffered --size 10000,100000
bin/measure bench --scale 0.2 --warm-up 30s --case jobs,timers --size 100000,1000000
```

The last column is the ordinary load's p99 of publish and of message to job during the phase. Alone, these were 21 / 23 at scale 0.8, and
14 / 17 and 13 / 17 at scale 0.2. The ordinary load had no refusal.

| Phase | Size | Seconds | Rate/s | Ordinary load |
| --- | --- | --- | --- | --- |
| `hot-key`, publish, open-loop (own p99 29 and 24) | 40,000 | 6.7 | 5,989 | 23 / 26 |
| | 400,000 | 66.7 | 5,998 | 23 / 26 |
| `hot-key`, last message | 40,000 | 0.01 | | 24 / 27 |
| | 400,000 | 0.03 | | 67 / 82 |
| `buffered`, publish | 10,000 | 0.62 | 16,169 | 30 / 29 |
| | 100,000 | 4.6 | 21,997 | 19 / 21 |
| `buffered`, correlate | 10,000 | 0.34 | 29,068 | 25 / 25 |
| | 100,000 | 2.5 | 40,425 | 19 / 23 |
| `jobs`, create | 100,000 | 4.5 | 22,407 | 26 / 26 |
| | 1,000,000 | 40.8 | 24,535 | 22 / 24 |
| `jobs`, complete | 100,000 | 2.8 | 36,281 | 91 / 107 |
| | 1,000,000 | 15.9 | 62,975 | 49 / 58 |
| `timers`, create | 100,000 | 4.9 | 20,412 | 55 / 70 |
| | 1,000,000 | 42.5 | 23,530 | 24 / 27 |
| `timers`, fire | 100,000 | 2.2 | 46,246 | 57 / 69 |
| | 1,000,000 | 19.0 | 52,629 | 45 / 53 |

Ten times the size takes at most ten times as long in every phase. Other keys are not starved, but their p99 passes 50 ms
while a backlog of jobs or timers drains.

## 20 million live instances

Measured on commit `64c0d02`, on a third VM of the same kind. The commands ran once each, in this order, on one cluster whose nodes
restarted between them. The page cache could hold all state. No run had a violation.

```sh
export KEEP_DATA=1 OUTPUT_DIRECTORY=/var/tmp/large STATE_DIRECTORY=/dev/shm/state
options="--population 20000000 --workers 2000 --threads 8 --verify-sample 10000"
bin/measure bench $options --scale 0.01 --warm-up 0 --duration 1s
bin/measure bench $options --scale 1 --warm-up 70s --duration 5m --timeline
bin/measure chaos $options --scale 1 --warm-up 40s --scenario kill-leader --faults 20    # then rolling-restart 8, pause-leader 20
```

The first command took 607 s, at about 36,000 creations/s near its end, and left 11,844 MiB per node.

**Without faults, scale 1 is sustained:** 30,010 messages/s, publish 15 / 37 / 105, message to job 16 / 41 / 135, 244 us per message,
2,379 MiB resident, 17,880 MiB of disk per node and no election. 281 of 300 seconds were within 50 ms. In percent of one core over all nodes:
partition loops 163, `gateway-io` 153, `read` 125, compaction 101, main loops 76, `state-flush` 43, `log-writer` 34, `state-writer` 23, GC 8.

**With faults, the cluster is overloaded, and every stall target is missed.** Cells are median / worst per fault.

| | 20 x `kill-leader` | 8 x `rolling-restart` | 20 x `pause-leader` |
| --- | --- | --- | --- |
| Stall, ms | 9,481 / 108,434 | 63,172 / 100,226 | 7,728 / 42,954 |
| Stall after the return, ms | 47,290 / 106,134 | 72,774 / 95,811 | 8,470 / 57,031 |
| Wait of the failed gateway's clients, ms | 48,224 / 177,165 | 2,154 / 6,025 | 97,674 / 176,943 |
| Leaders matched, ms | 125 / 295 | 6,166 / 7,088 | 631 / 1,252 |
| Healthy, ms | 22,096 / 31,216 | 27,108 / 32,671 | 3,315 / 3,612 |
| Jobs that waited for their timeout | 35 / 233 | 24 / 251 | 152 / 1,506 |
| Faults after which p99 returned under 50 ms | 4, in 9.7 to 28 s | 1, in 25 s | 0 |
| Whole run: messages/s | 27,940 | 26,318 | 28,032 |
| Publish | 60 / 4,370 / 177,209 | 77 / 6,652 / 100,270 | 82 / 3,537 / 176,947 |
| Refusals | 3,814,029 | 2,087,048 | 4,175,671 |
| Errors | 93,243 | 93,403 | 24,545 |
| Verified messages | 1,268,894 | 666,497 | 523,826 |
| Disk of a node afterwards, MiB | 20,625 | 23,049 | 22,436 |

Stalls in order, in seconds:

- Kills: 6.1, 5.9, 59.6, 30.0, 5.4, 9.1, 8.5, 7.0, 5.7, 9.8, 35.9, 34.8, 6.4, 19.2, 53.3, 29.5, 108.4, 5.3, 6.7, 28.3.
- Restarts: 1.6, 91.3, 61.8, 93.9, 100.2, 64.2, 62.1, 32.0.
- Pauses: 9.9, 7.7, 8.4, 6.3, 8.2, 13.3, 2.4, 5.1, 8.5, 0.8, 7.2, 1.1, 7.8, 8.8, 2.1, 33.1, 43.0, 4.7, 3.4, 18.7.

The faults came about every 29, 32 and 8 s. `chaos` waits for health, not for the backlog to drain, so most faults hit a cluster that was
still overloaded, and one long wait can count for several faults. That does not explain the first of each run: 6.1, 1.6 and 9.9 s.
In the pause run, the failed gateway's wait falls by one interval per fault, so some requests probably waited until the load ended.

Elections are not the cause, since leaders matched within 0.3 s of each kill. With 300,000 instances, the same commit stalled for 0.3 to 0.7 s in two
of [three runs](baseline.md), and for seconds in the third. The cause was not isolated. The candidates are:

- CPU: the nodes use 7.3 of 12 cores before any fault, against 5.7 to 5.8 in those two runs.
- Cold block caches after the restart, and on new leaders.
- Message expiry, which starts during the kill run. No window without faults has included it.

`reconnect-workers` was not run for lack of time, nor was a lower load or a longer interval between faults.
