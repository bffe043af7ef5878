# 48 machines and 200 million instances

## Problem

The targets for 48 nodes, 64 partitions and 200 million live instances had not been measured. The cluster holds that population in
fixed memory, serves scale 5 without a refusal, and gave no wrong answer. It misses the latency and the stall targets:

| Target | Measured | Result |
| --- | --- | --- |
| Scale 1 sustained, 200 million live | p99 of 50 ms for publish and 54 ms for message to job | Missed |
| Scale 3 sustained, one node down | All served with two nodes down, p99 117 ms | Missed |
| Leader killed: worst stall 500 ms | Median 1,057 ms, worst 4,152 ms, at one kill every 8 s | Missed |
| Leader paused: worst stall 1.5 s | Median 1,252 ms, worst 4,351 ms | Missed |
| Planned restart: worst stall 200 ms | Median 526 ms, worst 1,442 ms | Missed |
| Restart to serving: 10 s | Answers after 4.3 s, votes after 4.6 s, ready after 16.6 s (medians) | Missed for readiness |
| Resize 16 to 64, 20 million live | 284 s, p99.9 at most 189 ms, worst request 413 ms | Reached |

The stall rows are those of `b16ee32`. [A later build](#faults-after-the-longer-warm-up) has much shorter stalls.

## Setup

48 nodes on 4-vCPU VMs (AMD EPYC, 16 GiB) on shared hosts, 64 partitions, default settings, no TLS and no AOT cache. The build is
`b16ee32`. After the population was created, all nodes were restarted with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0
-XX:-UseTypeSpeculation`. Eight generators had 8 vCPUs each, and an eighth of the population and of the load.

Every figure is from a single run. A percentile is that of the worst generator. The round trip was 2.7 ms (p99 9 ms) at scale 1 and
3.4 ms (p99 12 ms) at scale 3. An fsync took 0.6 to 0.7 ms on average, and under 5 ms in 99.6% of the cases.

```sh
bench() { bin/tierflow bench --address "$GATEWAYS" --state /dev/shm/state --shard "$GENERATOR" --threads 6 \
  --population 25000000 --timeline --json "$@"; }
bench --scale 0.01 --warm-up 0 --duration 1s --creation-window 12288 --verify-sample 500        # the population
bench --scale 0.125 --workers 250 --warm-up 60s --duration 5m --verify-sample 3000              # scale 1; also during faults
bench --scale 0.375 --workers 750 --warm-up 30s --duration 5m --verify-sample 3000              # scale 3
bench --scale 0.25,0.375,0.5,0.625,0.75,1 --workers 750 --warm-up 6s --duration 20s --verify-sample 3000
```

At scale 1, each generator used all gateways. Otherwise it used six, so that each gateway served one generator.

The checker reported after all six runs and found **no violation**. It verified 1.46 million instances with 6.0 million messages: all
instances that ended, and a sample of the live ones. No node exited by itself.

## The population

Creation took 22.5 minutes, at 110,000 to 200,000 instances a second, without an election. At first, each generator's network tunnel used
a whole core. Six gateways per generator lowered that to 0.8 cores, but the rate stayed at about 155,000/s for the next minute, so the
generators were not the limit. A larger `--creation-window` was not tried, because calls already queued for 0.6 s.

A node then had 7.4 to 9.6 GiB on disk, log included, which is 2.2 kB per instance over three replicas. Its RSS was 1.6 GiB at
20 million instances and 2.0 GiB at 190 million, and at most 2.3 GiB under load.

After SIGKILL of all 48 idle nodes, each acknowledged a publish 5.3 to 5.8 s after its start, and all replicas voted after 6.5 s.
Readiness took 5.9 s in the median and 17.9 s at worst. The page cache was warm.

## Load

| Scale | Window | Nodes | Messages/s | Refusals | Publish p50, p99, max (ms) | Message to job p99 (ms) | CPU per message (us) | vCPUs per node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **1** | 5 min | 48 | 30,020 | 0 | 21, 50, 1,157 | 54 | 1,600 | 1.0 |
| **3** | 5 min | 46 | 89,987 | 0 | 35, 117, 695 | 117 | 703 | 1.4 |
| 2 | 20 s | 46 | 60,044 | 0 | 32, 79, 386 | 84 | 987 | 1.3 |
| 3 | 20 s | 46 | 89,924 | 0 | 37, 101, 423 | 103 | 711 | 1.4 |
| 4 | 20 s | 46 | 120,012 | 0 | 47, 175, 584 | 179 | 560 | 1.5 |
| 5 | 20 s | 46 | 149,982 | 0 | 54, 218, 628 | 227 | 465 | 1.5 |
| 6 | 20 s | 46 | 179,094 | 18,277 | 74, 2,169, 10,338 | 30,310 | 422 | 1.6 |
| 8 | 20 s | 46 | 238,191 | 35,212 | 86, 1,409, 2,230 | 1,443 | 340 | 1.8 |

No load was sustained, and no window had an error. Scale 10 and five minutes at scale 5 were not run. The generators' 20 s windows
were up to 8 s apart. CPU is that of the node processes alone.

- **Scale 1.** The best generator had p99 values of 48 and 51 ms. One VM, which led two partitions, vanished in the last minute without
  closing its connections. The stall was 929 ms, its own clients waited 1,157 ms, and 119 jobs waited for their timeout. These were the only two elections.
- **Scale 3.** A second node was killed 12 s before the window: the one whose host withheld 2.4 of its 4 vCPUs. The first node's four replicas were
  rebuilt during the window, in 137 to 210 s, and the second node's during the short steps. The only election was a planned transfer.
- **Scale 6.** One node ran slowly for 20 s. Its young collections took 174 to 238 ms instead of 12 ms on the same live data, it had no idle
  time, and its steal time rose from 0.1 to 0.6 vCPUs. That points to its host, but was not proven. It lost both leaderships within 2 s, and
  requests waited for up to 8.8 s (10.3 s after a change of gateway). Why waits through other gateways outlasted the elections was not established.

### What limits the cluster

No thread is saturated. At scale 3, the median node's main loop uses 0.31 vCPUs, its partition loop 0.29, the gateway 0.23, state reads 0.22,
compaction 0.17 and the log writer 0.12. In a profile of a node with two leaderships, RocksDB has 30% of the samples, sockets 9%, wake-ups 7%
and fsync 5%. The last three are lower bounds, because the profile covers only the node's process.

The machine is busier than the process: 2.7 of 4 vCPUs at scale 3, and 3.1 at scale 8. The rest is the network tunnel (0.4 vCPUs), other
software of the VM (0.5) and the kernel. Refusals began when single nodes had under 0.25 vCPUs idle. At scale 8 they were 0.7% of the messages.

**Most of the cost does not depend on the load.** From scale 1 to 8, each additional message costs about 160 us, on top of 0.9 vCPUs per node.
The likely cause is that batches are nearly empty: at scale 1, a gateway sends 13 messages a second to each other node, and a partition
gets about one per batch interval. Neither a longer `batch-interval` nor fewer nodes were compared.

The population is probably not what raises p99. The [resize](#resize) ran on the same kind of cluster with 20 million instances and an earlier build,
and had a p99 of 46 to 56 ms in its last four windows. No run with 1 million instances was made.

## Faults

Scale 1, 47 nodes. Timed scripts sent the signals to 12 nodes in turn, most of which led two partitions. Every second kill also hit the control leader.
A killed node was restarted after 3 s, a terminated one at once, and a pause lasted 3 s. Times are the median and the worst, in ms.

| Fault | Count | Interval | Stall | Wait after the return | Failed gateway's clients | Refusals | Errors | Jobs that waited for their timeout |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| SIGKILL | 10 | 8 s | 1,163; 2,497 | 607; 1,850 | 760; 1,906 | 0 | 0 | 144 |
| SIGKILL, control leader too | 10 | 8 s | 931; 4,152 | 1,340; 2,760 | 773; 3,849 | 0 | 0 | 255 |
| SIGTERM | 19 | 7 s | 526; 1,442 | 356; 2,426 | 76; 446 | 0 | 0 | 7 |
| SIGSTOP | 10 | 6 s | 1,252; 4,351 | 697; 3,673 | 1,438; 7,028 | 16 | 0 | 596 |

A twentieth SIGTERM preceded the load. Over 50 restarts, a node acknowledged a publish 4.3 s after its start (worst 6.4 s), voted after 4.6 s (7.1 s)
and was ready after 16.6 s (19.0 s). The reconnection of all workers was not measured.

**These are not the stalls of isolated faults.** A node is ready 20 s after its kill, so each fault coincided with the return of an earlier victim. The VM with
2.4 vCPUs of steal time also caused waits of 200 to 400 ms without any fault. p99 was above 50 ms throughout, so there is no time to recovery.

### The stall comes from leaderships on young JVMs

The elections are fast. The last new engine ran 91 ms after a kill in the median, and within 222 ms in 19 of 20 cases. The evidence for the cause:

- In 77 of the 80 seconds with a wait over 1 s, an engine started at most 5 s earlier, or 2 s later, on a JVM younger than 30 s. Such starts were frequent, so this alone is weak.
- Waits jump at such a start also without a fault: from 446 to 2,292 ms, and from 245 to 1,868 ms. The receiving node then often has under 0.25 vCPUs idle for several seconds.
- Most of these starts are returns of a preferred leadership, 17 to 25 s after the process started. The warm-up had ended at its time limit, after 22,600 of its
  40,000 calls in the median.
- Returns to paused nodes, whose JVMs were about 100 s old, showed waits of 170 to 224 ms where nothing else overlapped.
- In the worst kill, a JVM of 7 s won the election despite its delay of 100 ms, and took 1.4 s to start the engine.
- Three earlier kills, before any leadership had returned, stalled for 299 to 330 ms. One of them hit only the control leader. Four of the pauses stalled for 546 to 629 ms.

Pacing the return by CPU use does not prevent this: a busy node still accepts a leadership every 3 s, and one is enough. The proposed fix, not built here, is to
keep a node cold for returns and elections until its compilers are idle, or for about 60 s. With 47 other nodes, an early return gains nothing.

### A failed attempt: restarts next to a lost node

The first series of kills was scheduled before the VM vanished, and did not check for it. It restarted three nodes that shared a partition with the lost one. Each of
these replicas awaited [admission](admission.md) by a voter that could not answer, so **3 of 64 partitions stopped for up to 190 s**. That is the documented price of admission.

`status` named the three `node confirm-disk` commands. The engines ran 2 s after the confirmations, and the backlog of 150,000 calls drained in about 20 s. The run had 2.1 million refusals,
116,000 errors, 22,000 jobs that waited for their timeout, a longest wait of 207 s, and no violation. Automatic replacement cannot end such an outage, because the group has no quorum.

### Each new control leader restarts the replacement timer

The lost node's replicas were replaced after 13 min 40 s, although `replace-after` is 5 minutes. `MemberMonitor` keeps a node's downtime in the control leader's memory, and the
replacement began 5 minutes after the last change of that leader. Until then, four groups had two voters. Storing the time of the failure in the member's record would fix it.

## Faults after the longer warm-up

`64c0d02`, which [warms up until the compilers are idle](jit-and-failover.md): 48 nodes of the same kind, 64 partitions, **10 million** live instances, scale 1, 2,000 workers, six generators and a round trip of 2.5 ms
(p99 15 ms). The fsync latency was not evaluated. This is one run. The population is smaller and the faults are further apart than above, so the difference is not the warm-up's alone.

```sh
bin/tierflow bench --address "$GATEWAYS" --state /dev/shm/state --shard "$GENERATOR" --timeline --json \
  --population 1666667 --threads 4 --scale 0.16667 --workers 333 --warm-up 90s --duration 527s --verify-sample 5000
```

Each victim was selected from `/status` 1.3 s before its fault, among the nodes that were not warming up and shared no group with a node that was down or not admitted. A kill hit the one with the most
leaderships, and the other signals one with at least two. A killed node was restarted after 3 s, a terminated one at once, and a pause lasted 3 s. The series were 20 s apart. Times are the median and the worst, in ms.

| Fault | Count | Interval | Stall | Target for the worst | Longest wait until the next fault | Failed gateway's clients | Refusals, errors | Jobs that waited for their timeout |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| SIGKILL | 10 | 12 s | 170; 309 | 500, reached | 122; 272 | 156; 308 | 0 | 56 |
| SIGKILL, control leader too | 10 | 12 s | 194; 595 | 500, missed once | 158; 488 | 185; 595 | 0 | 145 |
| SIGTERM | 20 | 8 s | 175; 1,520 | 200, missed 8 times | 141; 842 | 39; 57 | 0 | 0 |
| SIGSTOP | 10 | 6 s | 550; 581 | 1,500, reached | 113; 558 | 1,142; 1,159 | 0 | 785 |

The 20 kills together have a median of 181 ms. Jobs are counted when they arrive, 30 s after their fault, so their split between the first two rows means nothing.

| Measure | Result |
| --- | --- |
| Longest wait in the 2 s after a leadership's return, 34 returns away from any fault | 217 ms in the median, 488 ms at worst |
| Longest wait in a second without a fault or a new engine | 62 ms in the median, 122 ms at worst |
| From a node's start, 44 restarts: acknowledges a publish; votes; is ready | 4.1 s (worst 6.1 s); 4.6 s (6.7 s); 29 s (42 s) |
| Whole window with all faults, worst generator | Publish p50 19 ms and p99 42 ms; message to job p99 51 ms |
| Checker | **No violation** in 312,048 instances and 1.5 million messages, of 18.0 million acknowledged |

Two VMs vanished in the same second, 4 s after the first pause began. That stall was 558 ms, and it is the worst "wait until the next fault" of the pauses. The other nine pauses ran on 46 nodes, and the timed-out jobs
include those of the lost gateways. The two nodes' logs and records were lost, so four kills and one SIGTERM are known only from the schedule and the generators' logs, and have no restart times.

### What remains: leaderships on a node that is still warming up

- **A stopping node hands over to the preferred leader even while that node warms up.** Only a planned return waits for the warm-up. Five of the six SIGTERM stalls over 500 ms (681 to 1,520 ms) were such
  handovers, to JVMs that were 6 to 30 s old and had under 0.5 vCPUs idle. The leadership also ends the warm-up, once after 962 calls. The target of the sixth was a lost node. The other 14 took 70 to 320 ms.
- The one kill over 500 ms was an election won by a JVM of 21 s, at the end of its warm-up.

The first needs a SIGTERM while a node of the same group is not ready, which the documented rolling restart avoids. Ranking a cold successor last should remove it, and was not built.

## Resize

An earlier run of build `01d4a0a`: 48 nodes, 20 million live instances, scale 1, from 16 to 64 partitions.

| Measure | Result |
| --- | --- |
| Duration, data moved | 284 s, 16.4 GB |
| Refusals, errors, jobs that waited for their timeout | 0 |
| Publish p99.9 | At most 221 ms in each of 18 windows of 20 s; at most 189 ms over all 10.8 million |
| Worst request | 413 ms |
| Slots per partition afterwards | 256 |
| Message shares afterwards | 0.975 to 1.037 of the mean |
| Checker | No violation in 196,445 instances and 822,277 messages, of 11.2 million acknowledged |

The overall p99.9 is an upper bound from each window's percentiles, not a merged histogram. The windows cover 360 s, so they include time without moves.
The resize was not run with 200 million instances.
