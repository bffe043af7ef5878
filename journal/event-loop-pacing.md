# Event-loop pacing and JVM flags

The pauses and batch intervals below were later replaced by [loops that share threads](movable-loops.md).

## Problem

On 3 nodes of 4 vCPUs (AMD EPYC VMs, 2 ms round trip, 16 partitions), the first working version used
60% of a core on each event loop at 18,000 messages/s, with a p99 of several hundred milliseconds while
a third of the machine was idle. A CPU profile of the loop showed 28% in system calls, mostly waking
other threads and being woken. The rest was flat: no method above 4%. Each run of the command scheduler
handled about three commands, on cold caches.

## Pacing

A loop that runs out of work now sleeps for up to 1 ms (later 0.5 ms; see `event-loops.md`), and nothing can wake it. Producers then skip the
wake-up, and the next iteration finds a batch. The pause grows with the thread's CPU use from 4% to 20%,
so an idle cluster keeps its latency. The core loop and the gRPC threads both use it.

One run each at 12,000 messages/s, population 50,000, on the same three machines with the parallel
collector. CPU is the mean of the three nodes, in percent of one core.

| | Core loop | gRPC thread | Whole node | Publish p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| No pause | 62 | 26 | 157 | 17 | 207 |
| Pause up to 1 ms | 52 | 24 | 141 | 23 | 60 |

System calls fell from 28% to 9% of the loop's profile. The price is about 5 ms of median latency under
load. A pause of 2 ms was indistinguishable from 1 ms.

Wrong guess: that wake-ups explained most of the loop's cost. They were a sixth of it. The rest was the
engine parsing and building records, which `state-layout.md` covers. Longer batch intervals alone (4 ms in the
gateway and the partition) gained 2 points of 57, because arriving packets and finished reads still woke the loop.

## Heap

These VMs fault to the host at the first touch of each page, and the default heap kept growing and shrinking.
One run each, at 18,000 messages/s unless stated:

| Flags | GC threads, % of a core | Pauses, ms | Publish p99, ms |
| --- | --- | --- | --- |
| G1, 768 MB to 1 GB | 1 to 9 | 7 to 27 | 1,076, on other machines with up to 35% steal time |
| G1, fixed 2 GB, pre-touched huge pages | 1 | 10 to 24 | 316 |
| Parallel, the same | 1 | 8 to 17 | 147 |
| Serial with a 32 MB young generation, at 12,000/s | 10 to 13 | 5 to 9, 17 times a second | 301, against 60 with Parallel |

The small young generation was meant to keep allocation inside the CPU cache. It saved 4 points on the loop
and cost 10 in collections. Parallel is the cheapest, but its full collection stops the node for long
enough to risk an election, so the default is G1 with a fixed, pre-touched 1 GB heap.
