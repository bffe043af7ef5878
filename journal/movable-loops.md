# Loops that share threads, paced by utilization

## Problem

A message crossed twelve thread boundaries, waited for three batch timers, and met a pause of 0.5 ms on each thread. It took 9 ms at 5,000
messages/s on loopback. On 48 nodes, where every batch has one message, each of those boundaries cost a wake-up. One loop for everything
removes them, but cannot carry scale 1, least of all on the survivors of a failure.

The machines explain most results below. On these VMs, a random read within 8 MB takes 150 to 200 ns, so there is no usable L3. One within 512 KB
takes 8 ns, and **14 to 100 ns after a sleep of 300 us**: a thread that sleeps loses its L2. The cost of a message therefore follows the
number of times that threads wake, and not the number of instructions.

## Design

A loop (`MovableLoop`) has tasks, timers and channels, but no thread. `LoopPool` runs all loops on one thread, and moves some to further
threads while that one is full. A move registers the loop's channels with the other thread's epoll instance, through Netty's public `IoHandler`
interface, so grpc-java and the transport do not notice. A loop is never "in" another, even on one thread, so no order of tasks depends on
the placement, and the simulator needs no model of it. It models only the period.

The period is one value for the node. With a controller per thread, each thread would settle at the target utilization, and a second thread would double the cost.

Not built: a static assignment, which is either slow at low load or too small at high load; moving connections between ordinary Netty loops, which
grpc-java does not support; and nested epoll instances, which need Netty's private fields.

## Measured

One machine of 32 vCPUs with nothing else, 3 x 4 cores, `shipment`, 200,000 live instances, two clusters at a time, windows of 11 s, three alternating
runs. Cells are CPU per message in us, and publish p50 / p99 in ms. The first run of the first and third rows met a busy host, and is in parentheses.

| Cumulative | 30,000/s | 5,000/s |
| --- | --- | --- |
| Before (`5c22bb9c`) | 213, 218 (274); 18 / 81, 19 / 102 (361 / 1,807) | 518, 515 (615); 9.4 / 23, 9.3 / 23 (10 / 29) |
| Shared threads; paced from 60% by up to 1 ms; a new thread at 85% | 263, 265, 260; 13 / 45, 13 / 46, 12 / 39 | 520, 537, 529; 6.4 / 18, 6.2 / 19, 5.6 / 17 |
| The [direct log](write-ahead-log.md#direct-io) and [C2's intrinsics](jit-and-failover.md#a-trap-limit-of-1) | 238, 231 (275); 11 / 37, 11 / 36 (48 / 1,935) | 619, 624 (617); 3.1 / 10, 3.1 / 10 (4.3 / 18) |
| Paced from 80% by up to 2 ms; a new thread at 95% | **175, 187, 193**; 20 / 64, 20 / 65, 20 / 62 | 699, 676, 695; **2.5 / 10, 2.4 / 8, 2.5 / 9** |

**The first thresholds were a regression of 20% in CPU**, and were the default for a while. They came from a prototype whose whole load fitted one
thread. Here they spread scale 1 over four threads, each of which slept a thousand times a second. At 5,000/s the cost rises as the
latency falls, because spare time of the one thread is spent on smaller batches. That is the intent.

The last two rows, and all figures below, have a trap limit of 1. That was later [reverted](jit-and-failover.md#a-trap-limit-of-1), so today's cost is probably up to a tenth higher.

### Period, proposals and hand-offs

Two further ideas were compared on `4f87902e`, which also has the cheaper store and engine of other entries:

- **Holding** a partition's next entry until the previous one has committed, for at most 10 ms. It batches by the commit latency, and needs no load to work.
- **Eager hand-offs:** only the polling of sockets is paced, and a task from another thread ends the pause. The guess was half the latency at equal cost,
  since most of a message's waits are between the threads of one node. `4f87902e` has the code, and `2c46f14b` removes it.

The same machine and load at 30,000/s. The variants took turns inside running clusters, in windows of 7 s: six windows each, in three runs and both orders.

| Longest period | Holding | Hand-offs | CPU per message, us: median (range) | p50, ms | p99, ms: median (worst) |
| --- | --- | --- | --- | --- | --- |
| 2 ms | Yes | Paced | 144 (138 to 167) | 26 | 79 (83) |
| 2 ms | No | Paced | 157 (145 to 177) | 19 | 56 (60) |
| **1 ms** | **Yes** | **Paced** | **161 (156 to 166)** | **15** | **49 (55)** |
| 4 ms | No | Eager | 151 (144 to 154) | 26 | 77 (84) |
| 2 ms | Yes | Eager | 150 (146 to 158) | 22 | 68 (71) |
| 2 ms | No | Eager | 163 (160 to 168) | 15 | 49 (66) |
| 2 ms, and a new thread at 85% | No | Eager | 175 (163 to 212) | 14 | 40 (45) |
| 1 ms | No | Eager | 189 (174 to 204) | 10 | 36 (51) |

**All variants lie on one curve.** The guess about eager hand-offs was wrong: they buy latency at the same price as a shorter period, so the simpler code stays. Holding
is on that curve too; it stays because it also batches on a large cluster, whose nodes are never paced (not measured there). The period of 1 ms gives up 12% of
CPU for 40% of the latency, and a saturated thread does not pause at all. No variant reaches a p99 of 25 ms. At 5,000/s, all 18 windows had a median of 2.2 to 2.9 ms.

### More load and more cores

The first row's settings, one run each, windows of 7 s. The host withheld CPU during the run on 8 cores, and the generator lagged by 0.9 s in its windows at 90,000 and 120,000/s.

| Nodes | Highest load that was served in full | Publish p50 / p99, ms | CPU per message, us | At 60,000/s |
| --- | --- | --- | --- | --- |
| 3 x 4 cores | 75,000/s, the highest tried | 36 / 155 | 122 | 32 / 110, 149 us |
| 3 x 8 cores | 105,000/s, with one refusal | 81 / 516 | 166 | 32 / 111, 185 us |

The loops used up to 4.6 cores per node there, so a larger node is used. A ratio of 1.7 is not shown, and neither load keeps p99 within 50 ms.

## Smaller changes

| Change | Own gain | Kept |
| --- | --- | --- |
| Replicated entries stay views of their frame | Parsing an append of 6 KB: 1.7 to 2.5 us before, 1.0 to 1.6 after, in four passes | Yes |
| The same for requests | None measurable; a retained payload would pin its batch | No |
| Encoding envelopes into an array instead of the direct buffer | 0.2 to 0.3 us became 0.9 to 1.3 for that append | No |
| Forwarding requests as opaque bytes | Not built. All parsing and encoding of envelopes is 3.7% of a node, and the gateway must read the key and validate the JSON anyway | No |
| A flush visits only the gateway's active channels, not one per partition | Not measured by itself; it matters only with many partitions | Yes |
| All partition loops tick at the same instants | Not measured by itself. By count, 50 wake-ups a second instead of 150 on an idle node of 4 cores | Yes |

## The cost on many nodes is not an idle cost

The guess was that ticks and heartbeats explain the 0.9 cores per node on [48 nodes](large-cluster.md). They do not. An idle node of three used 10% of a core in its
loops before, and 7% with shared threads (one run each, on a busy machine, with code that was not yet compiled). The cost is that of batches of one: about ten socket
writes, three syncs and their wake-ups for each message. It looks fixed because batches grow as fast as the load does.

Not built: sending to the third replica only every few milliseconds. It would save about a fifth of those events, but a stall of the other follower would then
reach the clients, and only that follower could win an election.

[The cost of a node](node-cost.md) corrects this: idle work, the JIT compilers and the wait for a core all matter there.

## What is left

grpc-java and Netty's HTTP/2 codec take 19% of a node at scale 1, without their system calls, in a flat profile. That is the largest cost on the path.

Measurements on a shared machine, and on VMs with steal time, could not resolve a tenth. Switching the parameters every few seconds inside running JVMs removed the warm-up from the comparison, but not that noise.
