# Three and twelve separate machines

## Problem

The highest sustained load had been searched only on one machine, and faults had been injected mostly on small populations with warm
survivors. These runs measure both on 3 and 12 machines. Their main finding is not a load figure: **a restarted node reports ready about
35 s before its JVM is compiled**, and on three nodes a second fault in that time overloads the cluster.

## Setup

Commit `b16ee32`, default settings, no TLS and no AOT cache. Nodes are 4-vCPU VMs (AMD EPYC, 16 GiB) on shared hosts; a network tunnel
uses part of their CPU. Generators have 8 vCPUs. Every figure is measured, in a single run. The checker reported after every run and found
no violation. It verified all instances that ended and 2,000 live ones per run and generator, not the whole population.

```sh
# Three nodes, 16 partitions, one generator
tierflow bench --address NODES --state /dev/shm/s --population 2000000 --workers 2000 --threads 4 --verify-sample 2000 \
  --timeline --json --scale 0.5,0.25,0.5,0.65,0.8,1,1.2,1.4,1.6 --warm-up 6s --duration 14s
# Twelve nodes, 24 partitions, on each of two generators, at half of the total scale
tierflow bench --address NODES --state /dev/shm/s --shard NAME --population 2500000 --workers 1000 --threads 4 --verify-sample 2000 \
  --timeline --json --scale 0.5,0.25,0.5,0.75,1,1.25,1.5,1.75,2 --warm-up 6s --duration 14s
# Windows: the same with one scale, --warm-up 20s (up to 30s) and --duration 5m
```

With two generators, a percentile is the worse of the two. CPU is that of the node processes, without the tunnel. The round trip is the
time of a TCP connect from a generator, five times a second during the window.

## Five-minute windows

All offered load was served, without a refusal, an error or an election.

| Nodes | 3 | 3 | 3 | 12 | 12 |
| --- | --- | --- | --- | --- | --- |
| Scale | 0.2 | 0.3 | 1 | 0.75 | 2.5 |
| **Sustained** | **Yes** | No | No | **Yes** | No |
| Publish p50 / p99 / maximum, ms | 19 / 37 / 183 | 21 / 51 / 194 | 55 / 337 / 1,205 | 21 / 45 / 278 | 54 / 199 / 713 |
| Message to job p99, ms | 42 | 56 | 356 | 49.3 | 211 |
| CPU per message, µs | 597 | 444 | 221 | 614 | 296 |
| Round trip p50 / p99, ms | 2.5 / 13 | 3.2 / 12 | 4.1 / 17 | 2.9 / 13 | 6.2 / 21 |
| Mean fsync, ms | 0.55 | 0.58 | 0.93 | 0.53 | 0.81 |
| Steal in vCPUs, mean / worst node | 0.17 / 0.29 | 0.22 / 0.51 | 0.11 / 0.16 | 0.13 / 0.30 | 0.14 / 0.24 |
| Largest resident memory at the end, GiB | 2.0 | 2.4 | 2.6 | 2.2 | 2.3 |

The first column is from a fresh cluster on three other machines. It ended before any message expired, as did nearly all of the second
and the fourth. The third and the fifth include the expiry of the messages of the search.

At low load the limit of 50 ms is not one of capacity: more than a third of each node is idle at scale 0.3. The round trip alone has a p99
of 12 ms, a request has up to three of them in series, and young collections pause a node for 10 to 14 ms on average. CPU per message is
high there because a node uses about one vCPU even at the lowest load measured.

## Steps of 14 s

| 3 nodes: scale | 0.25 | 0.5 | 0.65 | 0.8 | 1 | 1.2 | 1.4 | 1.6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Publish p99, ms | 41 | 66 | 63 | 59 | 91 | 192 | 5,128 | 1,873 |
| Message to job p99, ms | 45 | 73 | 68 | 66 | 99 | 209 | 6,001 | 2,080 |
| CPU per message, µs | 462 | 290 | 244 | 216 | 192 | 180 | 284 | 184 |
| Served per second | All | All | All | All | All | All (36,000) | 28,300 | 39,500 |

| 12 nodes: scale | 0.5 | 1 | 1.5 | 2 | 2.5 | 3 | 3.5 | 4 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Publish p99, ms | 43 | 49 | 57 | 77 | 98 | 205 | 281 | 3,568 |
| Message to job p99, ms | 47 | 55 | 62 | 81 | 104 | 214 | 278 | 3,783 |
| CPU per message, µs | 820 | 474 | 342 | 280 | 269 | 238 | 219 | 223 |
| Served per second | All | All | All | All | All | All | All (105,000) | 113,800 |

No step had an error or an election. One of the three nodes lost 0.5 to 0.65 vCPUs to steal up to scale 0.65. Short steps are optimistic:
scale 1 had a p99 of 91 ms in 14 s and of 337 ms in 5 minutes. Four times the nodes served 2.9 times the load, but at scale 4 the generators
were saturated too (lag p99 1.3 s), so that is a lower bound.

### A gradual overload queues for seconds

Just above capacity, requests waited up to 7.5 s on three nodes. On twelve they waited 8.8 s, or 11 s after a change of gateway, and 247
jobs waited for their timeout. Without a surge of demand, `OverloadDetector` starts the limit only when the fastest answer takes 3 s or
after 8 s, [by design](request-retries.md#refusing-overload-but-not-a-failover). The backlog is then refused, so of the 42,000 messages/s
scheduled in the last 8 s of the step at 1.4, only 13,500 to 30,400 were served. That is why the step served less than the one at 1.6.

## SIGKILL on three nodes

Two million live instances and 2,000 workers. The nodes were killed in turn, and started again 2 s later. The next kill came a fixed pause after
all nodes were ready and `status` listed no problem. Each row is a different cluster; the last three had `--threads 3` and no `--state`.
The stall is the longest wait of the requests scheduled until the restart. Times are median / worst, in seconds.

| Scale | Pause | Faults | First stall | Stall | Longest wait after the restart | Refusals | Errors | Load served |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | 1 s | 17 | 1.3 | 15.7 / 55 | 33 / 54 | 3,280,000 | 68,136 | 60% |
| 0.6 | 1 s | 6 | 1.3 | 11.7 / 32 | 18 / 45 | 987,000 | 40,377 | 87%, with 3 minutes without faults |
| 0.3 | 1 s | 14 | 0.5 | 2.2 / 7.5 | 2.4 / 6.4 | 140,000 | 17 | 95% |
| 0.6 | 42 s | 5 | 0.9 | **0.85 / 1.3** | 2.0 / 6.6 | 61,600 | 0 | 99% |

Errors were exceeded deadlines and unknown outcomes. With the pause of 1 s, a fault's waits include the backlog of the one before. Nodes were ready 13 to 17 s
after their start. In the last row, 29 to 47 jobs per fault waited for their timeout. Two of the restarted JVMs in the first row needed a full
collection (0.2 s) with a full heap of 1 GiB; none exited. The clusters served the whole load again about 10 to 15 s after the last node was ready.

The first guess was that two nodes cannot carry scale 0.6. They can: with warm survivors, the longest wait per second fell to 200 to 400 ms while the third was away.
The causes, from CPU time by thread and the logs:

1. **Readiness precedes compilation.** The warm-up ends after 12 s whatever it achieved: 6,300 to 40,000 calls, and all 40,000 in only 4 of 55 restarts.
   C2 then uses 1.1 to 1.5 vCPUs for another 35 s, against about 0.05 on a warm node. The node has 0.1 to 0.3 vCPUs idle while its warm peers have 1.2.
   A comment in `WarmUp` assumes 10 s.
2. **A ready node counts as warm in elections.** In the second fault of the first row, the node that had been ready for 2 s won 7 of the
   victim's 8 partitions, and the warm node one. Requests waited 30 s. From the third fault on, no node was warm.
3. **Leaderships return to a saturated node.** In the worst return of the last row, five came back within 7 s, three of them within 1.3 s, although
   a busy node should take one every 3 s. Waits rose from 2 to 6.6 s, and 38,000 requests were refused. The likely reason for the short intervals, from reading only:
   `LeadershipReturn` selects the next group after 4 ticks, and a late transfer of the previous selection does not restart the interval.
4. **All of a gateway's clients return at once** when its node becomes ready. That alone gave waits of about 2 s before any leadership had moved.

## Twelve nodes at scale 1

Five million live instances. The rolling restart followed the manual: SIGTERM, a new start, and the next node as soon as all were ready.

| | Duration | Stall, ms | Longest wait after the start, ms | Refusals | Errors | Jobs that waited for their timeout |
| --- | --- | --- | --- | --- | --- | --- |
| Rolling restart, median / worst of 12 | 249 s in all | 529 / 1,964 | 597 / 8,218 | 39,900 | 0 | 29 |
| Replacement of one node | 63 s | 459 | 815 | 0 | 0 | 37 |

A node exited 2.5 to 4.4 s after SIGTERM, and was ready 16 to 18 s after its start. Each stall but the first overlaps the previous node's return; the smallest was 322 ms.
The 8.2 s and all refusals began with one node. Its warm-up had managed 8,500 calls. One second after it was ready, the next node handed it a partition and
the control group, and its own two partitions returned within 7 s. Among the last eight nodes, the longest wait was 825 ms.

For the replacement, the node was killed, its 5 GB of data deleted, and a node with a new id started on the same machine. `node add --wait` took 4 s, and
`node remove --wait` 54 s for six replicas. The new node used another cluster port, because the dead member keeps its address until it is removed.
The 815 ms coincide with the end of the new node's warm-up.

## Options, none of them tried here

| Change | Expected effect | Cost |
| --- | --- | --- |
| Wait 60 s after readiness before restarting the next node | Removes the overlap, as the pause of 42 s did; not the waits after a return | A rolling restart takes four times as long |
| Keep a node cold for elections, handovers and returns until its compilation time stops growing, with an upper bound | Addresses causes 2 and 3 | The survivors lead everything for about 35 s longer |
| Restart the return interval whenever the node gains a leadership, and return none while its requests queue | Cause 3 | An uneven cluster stays uneven under overload |
| `-XX:TieredStopAtLevel=1` on small nodes | No C2 backlog | Lower capacity |
