# The cost of a node

## Problem

48 nodes with 64 partitions on one machine of 32 vCPUs used 21 cores for 3,000 messages/s and 3.5 without clients. At 30,000 messages/s, p99 was 3.4 to 4.2 s.
The explanation was that the [pacer](movable-loops.md) lets batches shrink until each node uses 0.8 cores. It was wrong: at 0.44 cores per node, that pacer never acts.

## Method

One cluster runs for several minutes, while a file switches the variant in all nodes every 8 s. Windows are 6 s, with 2,000 workers, 50,000 live instances and default settings.
CPU time and the time in run queues come from each thread's `schedstat`. The runs that the tables quote on 3 and 48 nodes ended with the checker, and had no violation. Only the second run on 48 nodes had the warm-up, and gave the generator 5 cores of its own at high load. **A cell is one window**, unless it lists several.
Two windows of one variant differ by up to a factor of 2 in p99, and by 5% in CPU. Latencies are publish p50 / p99 in ms.

## Where the 21 cores went

| 3,000 messages/s, cores | Loops | Log writers | Compilers | Other | All | Latency |
| --- | --- | --- | --- | --- | --- | --- |
| First window, without a warm-up | 12.6 | 0.7 | **15.8** | 0.9 | 30.0 | 374 / 2,382 |
| 40 s later | 10.8 | 1.8 | **6.6** | 1.4 | 20.6 | 47 / 222 |
| After 4 minutes of load | 8.4 | 2.5 | 0.2 | 1.3 | 12.4 | 3.8 / 20 |

**Two fifths of the figure were the JIT.** Each JVM compiles the same code, for about 40 CPU seconds, and the warm-up's limit of 40 s covers only part of that on two thirds of a core.
A measurement on 48 nodes therefore needs 3 minutes of load first.

The rest is cold code. A message wakes loops 15 times, and the engine takes 260 us for a command, several times its warm cost. No frame has more than 6% of the samples.

### Roofline

Per message at 3,000/s, estimated from the profile and from counts of envelopes on six nodes. At 62 messages/s per node, no delay under 16 ms can batch anything.

| Stage | Events | Cost, us | Floor with cold caches, us |
| --- | --- | --- | --- |
| Idle work, with 2,000 long polls | | 900 | 300, estimated: 20 ticks a second |
| Log | 4.2 syncs of 200 us | 830 | 830 |
| Peer sockets, with encoding and parsing | 9 envelopes | 700 | 8 envelopes: 620 |
| Sleeps and wake-ups of the loops | 15 | 300 | 11: 220 |
| Engine, Raft, gateway, gRPC and state | | 1,200 | Falls with their code size |
| **All** | | **3,900, or 11.8 cores** | **About 3,000, or 9 cores** |

So 8 cores at that load need either fewer syncs and envelopes, which costs latency, or much less code per message.

## Pacing at high load

| Design | 18,000/s: cores of loops and log; latency | 30,000/s, first run | 30,000/s, second run |
| --- | --- | --- | --- |
| As before, or no pause | 18.5; 92 / 394 | | 19.9; 108 / 419 |
| The same on one thread | 18.5; 81 / 449 | | |
| Period 2 or 2.5 ms | 19.6; **39 / 202** | | 21.8; 72 / 382 |
| Period 4 or 5 ms | 17.8; 51 / 221 | 20.2; 76 / 377 | 21.1; 63 / 254 |
| Period 6 or 8 ms | | 19.7; 76 / 284 | 19.8; **53 / 178** |
| Period 5 ms, pauses aligned on all nodes | 18.0; 62 / 319 | 20.5; 86 / 409 | |
| Aligned rounds of 20 to 25 ms, no pause | 17.0; 98 / 505 | 18.8; 195 / 849 | |
| The same rounds, unaligned | 18.2; 95 / 456 | | |
| Aligned rounds, period 2.5 or 3 ms | 17.6; 67 / 436 | 19.5; 91 / 496 | 20.1; 57 / 263 (12 ms) |
| Aligned rounds, period 5 ms | 16.5; 48 / 132 and 17.2; 95 / 477 | 18.6; 92 / 385 | |
| **Period by the wait for a core** | | | 21.2; 51 / 199 |

In a round, the clients' sockets have an epoll instance of their own, which all nodes poll at the same instants. The estimate was 60% less CPU. **They saved under a tenth.**
On a full machine, the wait for a core already batches as much as a round does. The commit "Read clients' sockets in aligned rounds" has the code.

The surprise was that **a pause lowers the latency**. Without one, 7 to 9 of 9 loop threads were runnable on 6 cores while 1.6 of those cores were idle.
A write to a loopback socket wakes the reader with the hint that the writer is about to sleep, which makes the writer's core attractive (inferred, not traced). A thread that ends a pause is woken by its own timer.

| 9 nodes on 6 cores, 4,800 messages/s | No pause | 1 ms | 2 ms | 4 ms |
| --- | --- | --- | --- | --- |
| A loop thread waits for a core, % of the time | 55, 51 | 37 | 21, 24 | 14, 9 |
| Calls over 50 ms, % | 16.5, 7.3 | 5.6 | 3.2, 3.3 | 10.1, 9.2 |

The best period is the one at which that wait is about a quarter, so `LoopPacer` now also controls for that. The signal needs no knowledge of the cluster's size.
It is 8% on the 48 nodes at 3,000/s, and about 3% per thread on 3 nodes of 4 cores at 30,000/s, so neither is paced by it. Its price: beside other programs that
take the cores, a pause does not shorten the wait, and the period goes to its limit.

## Pacing at low load

At 3,000/s, a period of 4 ms took the nodes from 12.4 cores to 8.8, and the latency from 3.8 / 20 to 24 / 70. Rounds of 20 ms gave 9.3 cores and 18 / 33.
No default should spend that latency to idle 3 more of 32 cores, so it is the setting `min-loop-period`.

## Idle nodes and idle polls

| Change | Own gain |
| --- | --- |
| All periodic work runs at multiples of its interval, in phase with the wall clock | 48 nodes without clients: 2.0 and 2.1 cores, against the earlier 3.5. Wake-ups of a loop thread on a small cluster: 92 a second instead of 300 |
| The backlog checks of long polls start at whole seconds | Not measured by itself. They were an eighth of the envelopes at low load, two thirds of them quorum rounds, which gateways now share |
| A demand visits only its own consumer while its queue is idle | Demands fell from 4.7% to 2.7% of the loops at 30,000/s, in profiles of different builds |
| Segments are zeroed in writes of 128 KiB, and then leave the page cache | 256 system calls per segment instead of 8,192. Zeroing was 2% of a node's CPU until the log has reached its retention |
| Frames are parsed from one reused array | Not measured by itself. By count, one array less per request or response batch |

2,000 idle workers, half of them with long polls, add 0.9 cores to the 48 nodes. The idle profile is flat: socket writes 10%, the partitions' tick 10%, sleeps 8%, reads 6%, Raft's tick 6%.

The simulator keeps random phases. With aligned ones it ran once. Five cases of `StopCheckTest` then asked before a new cluster's second heartbeat. One seed of `SnapshotTest` needed a second transfer on a lossy network, and one exceeded a
byte bound by 2%. One `FailoverTest` restarted a group whose demotion was still uncommitted after 15 s, and passed on later code. The last three were not analysed.
On the final code, that `FailoverTest` passed 20 of 20 seeds with either kind of phase. The lossy transfer was repeated in 1 of 99 seeds with aligned phases, and in none of 99 without.

Both snapshot cases were analysed later, and neither needs the alignment. The second transfer was [a bug](bugs/installed-snapshot-is-sent-again.md). The byte bound fails in 6 of 200 seeds, and in each a write of 30 KB was sent
just before the first chunk and applied after it: the snapshot rightly counts it as an increment, and the test does not count its append.

**The alignment is out of the product again** (08a4f70c and 08d4dac2 have it). Keeping it only where no fault test sees it was no fix of those failures. That gives up its gain: 48 idle nodes used 2.1 cores with it, and 3.5 before.
It can return together with the simulator's alignment, once `can-stop` answers right after a cluster's creation.

## The hops of a commit

3 nodes of 4 cores at 30,000/s, with fixed placements of the loops `c` (clients), `m` (main) and `p` (partitions). Cores are those of all nodes' loops.

| Threads | Period 1 ms | Period 0.3 ms | No pause |
| --- | --- | --- | --- |
| Automatic: 2.3 to 2.7 threads | 4.9 to 5.5; 15 / 49 to 16 / 50 | | |
| `cc` `mpp`: no relay in a commit | 4.5; 45 / 261 | 4.6; 45 / 246 | 4.7; 145 / 676 |
| `ccm` `pp` | 5.1; 26 / 170 | 5.3; 34 / 494 | |
| `cc` `mp` `p` | 5.6; 16 / 59 | 6.4; 12 / 47 | 6.5; 11 / 47 |
| `cc` `m` `p` `p` | 5.9; 13 / 39 | 7.4; **8.4 / 32** | |

The guess was that keeping the main loop with the partitions halves the hops for free. That thread is then saturated, and its queue costs more than the hops.

With the cheaper engine and gRPC server of later commits, the thresholds of the placement were varied. Cells are as above, one per window.

| A thread gives up loops above | 30,000/s | 30,000/s, period 0.5 ms | 5,000/s |
| --- | --- | --- | --- |
| **95%** | 4.6; 15 / 94, 4.7; 14 / 48, 4.8; 14 / 58 | | 2.3; 2.6 / 30, 2.3; 2.5 / 8 |
| 75% | 4.7; 13 / 53, 4.7; 13 / 62 | 5.6; 9.0 / 40 | |
| 60% | 4.8; 14 / 55, 4.9; 13 / 63 | 5.5; 9.7 / 53 | 3.1; 2.6 / 9, 3.1; 2.5 / 9 |

No variant reaches a p99 of 25 ms or a median of 2 ms, so the thresholds stay. At 30,000/s each node paused for collections 0.7 to 0.9% of the time, by up to 21 ms, and a message to another slot needs three commits with a p99 of 10 to 20 ms each.

Not built:

- **Peer connections per loop.** The prototype of that design cost 17% more CPU. On 48 nodes all loops share one thread, so it would remove no hop there.
- **Fewer peers per gateway.** A relay adds two envelopes to each call, and saves writes only from 300,000 messages/s ([job credit](job-credits.md#thin-batches-on-48-nodes)).
- **One buffer from the socket to the log.** An entry is already a view of its frame. Its copies are under 3% of the log writer, which spends two thirds of its time in the kernel.

## What is left on 48 nodes

- At 30,000/s the period stays at its limit of 4 ms, and the threads still wait a third of the time. A limit of 8 ms and a target of 15% were in a third run. Its host withheld about 11 cores, and it reached its time limit without a report.
- The generator paused for collections 1.2 to 2% of the time on cores of its own, by up to 28 ms, and up to 4% and 114 ms among the nodes. That is part of every p99 above.
- 48 logs on one virtual disk have an fsync p99 of 10 to 15 ms, even at 3,000/s.
- The history came after these runs. At the level `elements`, which a bare `local start` selects, the index's thread used 0.7 to 0.8 cores on 9 nodes at 4,800/s (one run, on a busy machine). `bin/measure` uses `instances`.
- `bin/full-size` has run on 6 nodes at 1,500/s, from 4 to 16 partitions, without a violation or a refusal. Its longest stall was 1,083 ms, during the growth.
- `JobBroker.prepareDemands` visits all 64 partitions for each change of a worker's capacity: 3.6 to 4.6% of the loops.

## Tried without a gain

| Change | Result |
| --- | --- |
| C1 only, on 9 nodes at low load | No compiler time, but the loops took 27% of a core instead of 19% |
| Compiler threads at nice 19 | No difference from the neighbouring windows, in three comparisons |
| `SCHED_BATCH` for the loops | No difference |
| A time slice of 0.1 ms for the log writer | Its wait for a core halved; the calls were no faster |
| Applying entries every 50 ms instead of 15 | 0 to 8% less CPU, within the noise. It would delay scans and new leaders |
