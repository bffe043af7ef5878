# The JIT compiler and the failover

## Problem

On three nodes of 4 cores at scale 1, new engines ran 50 ms after a kill, but requests waited 1 to 5 s, and up to 25 s after the
node's return. The standing guess was that two nodes cannot carry the load. It was wrong: they need 2.4 of their 4 cores.

Sampling each thread's run time and run-queue wait every 250 ms showed the cause. **On both survivors, C2 used 1.45 cores for 14 s
after the kill**, against 0.05 before it. C2 omits branches that have never run. A failover takes many of them, in the largest
compiled methods, which then run in the interpreter and in profiled C1 code while they are compiled again. A node that has run for
weeks without a fault is the worst case. [An earlier profile](failover-stall.md#the-time-after-the-election) counted 1 to 25
deoptimizations per kill and dismissed them. The count was right, but each can discard seconds of compilation.

All runs used one VM of 32 vCPUs, `bin/measure chaos --scenario kill-leader --scale 1 --workers 2000`, and 100,000 or 200,000 live
instances. Each row is **one run**, and the machine's other load varied, so only large differences count.

## Options

| Variant, cumulative unless stated | Stall per kill, ms | Worst wait after each return, ms | Refusals |
| --- | --- | --- | --- |
| Before | 1,792, 5,246, 4,544, 1,093 | 17,431, 24,724, 7,416, 942 | 192,000 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 474 | 416 | 0 |
| No type speculation; compilers at nice 19 (not kept) | 462 | 455 | 0 |
| The trap options in the generator too | 639 | 515 | 0 |
| C2 threads in `SCHED_IDLE` (not kept) | 387, 1,016, 2,341, 1,723 | 648, 6,619, 6,898, 7,203 | 271,000 |
| The same with much less inlining (third row below) | 407, 376, 1,073, 394 | 657, 1,177, 2,948, 560 | 15,000 |
| **Normal scheduling, the adopted inlining limits, and a warm-up that ends when the compilers are idle** | **265, 271, 281, 354, 119** | **261, 257, 218, 245, 194** | **0** |

The trap options fixed the first kill: C2's work fell from 20 to 2 CPU-seconds. What remains are traps for classes and lambdas that
were never loaded, which no option removes. The later kills stayed slow for a second reason. A fresh JVM needs 54 CPU-seconds of C2,
and the warm-up ended after 12 s whatever was left. The node then took clients and leaderships on slow code, and was a survivor of the next kill.
[Three and twelve machines](small-clusters.md) and [48 machines](large-cluster.md) showed the same.

Nice 19 changed nothing: the scheduler still regards those cores as busy, and stacks the event loops on the others. `SCHED_IDLE` cut the
loops' run-queue wait from 30% to 10%, but starves the compiler on exactly the node that needs it.

### Compilation time against steady cost

`bench --scale 0.7` on a fresh cluster, two variants at a time on the two halves of the machine, one run each.

| Options | C2 per node, CPU-seconds | CPU per message, µs |
| --- | --- | --- |
| JVM defaults | 54 | 224 |
| The trap options | 54 | 242 |
| With `FreqInlineSize=120 MaxInlineLevel=7 InlineSmallCode=1000` | 25 | 265 |
| With `FreqInlineSize=50 MaxInlineLevel=5 InlineSmallCode=500 LoopOptsCount=5` | 16 | 273 |
| With `InlineSmallCode=1000` | 37 | 233 |
| With `FreqInlineSize=150 LoopOptsCount=5` | 38 | 237 |

The last two rows cost nothing beyond the noise, and were adopted together; the combination was not timed in this table. The trap options cost 4 to 8% of
CPU. The stall matters more, so they are the default.

### A trap limit of 1

A limit of 0 tells C2 that every kind of trap has occurred too often, and it then also refuses the intrinsics that may trap. Each capturing lambda was allocated through JNI,
which alone was 6.6% of the loops' samples. With 1, a compilation stops pruning branches once any method that it inlines has trapped, and the intrinsics stay.

| `PerMethodTrapLimit` | CPU per message at 12,000/s and 5,000/s, us (one run each, a slow VM) | C2 on a survivor after a kill, % of a core |
| --- | --- | --- |
| 0 | 478, 913 | 9 |
| 1 | 441, 753 | 8 to 14 for 15 s (one kill, without a warm-up) |
| 100, the default | 445, 759 | 145 for 14 s, above |

Together with the direct log, it took scale 1 from 263 to 235 us in [three alternating runs](movable-loops.md#measured).

**It lost all the same, and the limit is 0 again.** The one kill above had few instances, and was no test of the real case. At 20 million, a kill caused 150 deoptimizations
and 1.3 cores of compilation for 4 s on each survivor. The remaining remedy is to keep capturing lambdas off the hot path.

### The end of the warm-up

It now ends after 40,000 calls **and** a second in which the compilers used less than half a thread, or after 40 s. That took 19 to 24 s and
140,000 to 180,000 calls. The price is readiness after about 25 s instead of 15. The node votes and answers after 3 to 6 s, as before.

The generator has the trap options too, because its own deoptimizations would count as the cluster's stall. One run each showed no gain from that alone.

## Large populations

The variants above had at most 200,000 instances, and the guess that their result carries over to 20 million was wrong. There, three nodes at scale 1
[stall for 9.5 s in the median](one-machine.md). CPU alone does not explain it: at scale 0.5, with 2.4 of 4 cores busy, eight kills stalled for 311, 2,907, 1,059,
2,269, 4,339, 1,720, 1,659 and 1,801 ms. In the slow ones C2 was nearly idle, the partition loop ran *less* than before, and the read threads were the busiest.

In a CPU profile of both survivors of one further kill, 54% of the read threads' samples in the first 2 s loaded filter and index blocks, against 8% before. 35% were
page faults. A follower reads nothing, so a new leader has none of these blocks cached. They are not partitioned, and each is large enough for malloc to map it
afresh. That is one cause; the profile does not show that it is the only one. Not built: loading these blocks on followers when a table file is added, and
partitioned filters. At scale 1 the survivors also lack the spare CPU to drain a backlog, which only a lower cost per message or more nodes can change.

The adopted options cost more at high load than at scale 0.7. At 45,000 messages/s, one run took 190 us per message with a p99 of 73 ms, where `b16ee32`
had taken 155 and 162 us with 35 and 41 ms on another VM.

## Both trap limits at 20 million instances

Three nodes of 4 cores on a quiet machine, scale 0.66, one population, three alternating runs of three kills each.

| Trap limits | Stalls, ms | Median | Refusals | Host CPU per run, s |
| --- | --- | --- | --- | --- |
| 1 (`0a45411e`) | 1,238, 1,043, 1,440; 997, 634, 451; 1,556, 1,620, 679 | 1,043 | 1,743 | 1,305 to 1,622 |
| **0** (`7291a274`) | 743, 540, 571; 656, 477, 627; 1,218, 845, 586 | 627 | 23 | 1,509 to 1,646 |

What remains of the stall with limits of 0 was not profiled.

## Getting the cost of the limits back

Three nodes of 4 cores at scale 1 with 100,000 live, two clusters at a time on one machine, windows of 20 s. The host was noisy: the same options took 178 and 202 us, so compare within a row.

| Left cluster, us per message | Right cluster |
| --- | --- |
| The node's options, 202 | `-XX:-OmitStackTraceInFastThrow`, 201 |
| `-XX:-OmitStackTraceInFastThrow`, 174 | The node's options, 178 |
| The JVM's trap limits, 168 | The node's limits with `MaxTenuringThreshold=0`, which added 2 us of collection: 184 |

**On whole nodes the limits cost 5 to 8%, not the 15% of the leader's benchmark.** Much of a node's time is in the kernel and in cache misses.

With limits of 0, C2 takes every null and range check for one that throws often. `-XX:-OmitStackTraceInFastThrow` turns them back into traps. It gained 0 to 2%, and lets input that
causes such an exception discard hot code, so it was not adopted.

C2 adds up the trap counts of all methods that it inlines. So with limits of 1, a call of a small method that has already trapped in four ways keeps the cold branches of its caller, and leaves the intrinsics alone.
A prototype primed such a method and put a call of it into every method of the jars. It ran, but both attempts to time it failed on mistakes in my script. It was dropped:
it can gain only a part of those 5 to 8%, and rests on C2's internals.

Method profiles in the AOT cache were not tried again. [They slowed the warm-up down](failover-stall.md#the-aot-cache-classes-help-method-profiles-hurt), and JDK 25 stores no compiled code, so C2's 40 CPU seconds would remain.
