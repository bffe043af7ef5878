# The failover stall on real processes

## Problem

In virtual time Raft elects a leader in 6 ms. On real processes clients waited for seconds, and longest
when the failed node came back. All figures here are measured, on 4-vCPU VMs (AMD EPYC, 2 ms round trip,
steal time up to 33%), with three nodes, 16 partitions and a separate client machine, unless stated otherwise.

The first run, at scale 0.3 with 50,000 instances and faults in rotation:

| Fault | Count | Stall in ms | After the node's return | Jobs that waited for their timeout |
| --- | --- | --- | --- | --- |
| SIGKILL | 3 | 834, 982, 4,110 | 4,220 to 5,672 | 466 to 979 |
| SIGSTOP | 2 | 2,266, 5,020 | 1,686, 6,549 | 0, 129 |
| SIGTERM | 1 | 1,075 | 11,195 | 246 |

The cluster had not recovered from one fault when the next came, so the later ones overlap.

## Causes and changes

The CPU cost of a message fell during this work, and most comparisons are single runs. Each section
therefore gives the quantity that only its own change affects.

### The kernel closes a killed process's sockets last

The followers saw the reset 192 to 297 ms after SIGKILL, and needed only 80 to 150 ms more to serve. The
last thread of a process frees the memory first and closes the shared descriptors afterwards.

| Variant | SIGKILL to the end of the connection |
| --- | --- |
| Test program, 1.6 GiB resident | 288 ms |
| Its heap (half of that) in huge pages | 172 ms |
| Also `glibc.malloc.hugetlb=1`, which gave no further huge pages | 184 ms |
| Node | 192 to 297 ms |
| Node with its heap in huge pages | 100 to 143 ms |
| **Node with a sentinel** | Not distinguishable from the offset of the machines' clocks: -13 ms on one peer and 30 ms on the other |

Huge pages do not cover the state's cache, so the delay would grow with `state-memory`. A shorter election
timeout cannot tell a death from a collection. A helper process that shares the address space would let all
sockets close at once, but the OOM killer and a container's stop kill it too.

`Sentinel` moves one idle connection per peer into a thread that has its own descriptor table
(`close_range` with `CLOSE_RANGE_UNSHARE`). That table closes when the thread exits, unless this thread happens
to be the one that frees the memory; the ordinary reset then remains. Clients of the dead node's own gateway
gain nothing. The data directory's POSIX lock belongs to the shared table, and `/proc/locks` still shows it.

### A fresh JVM received everything at once

Its clients came back 2.5 s after the start, and waited up to 2.4 s. Its leaderships came within one second,
and requests then waited 4 to 11 s. C2 used 1.3 to 2 of the 4 cores for more than a minute.

- `WarmUp` runs two throwaway nodes and a gRPC load inside the process. The node is not ready until it ends.
- `LeadershipReturn` lets the receiver invite one group at a time. The leaders cannot pace this, since they
  do not know of each other's transfers.

| Variant | Worst wait after the return, in ms |
| --- | --- |
| Neither, scale 0.3 | 4,220 to 11,195 |
| One at a time and a warm-up of 5 s, scale 0.3 | 1,142, 2,105, 3,556 |
| A warm-up of 40,000 calls or 12 s, scale 0.2 | 177, 372 |

The warm-up alone, with `chaos --scenario kill-leader` on one 8-core machine at scale 0.1 and a kill about every 21 s:

| `warm-up` | Wait after the return, median / worst | Stall at the kill |
| --- | --- | --- |
| 0s, 5 kills of one node | 1,197 / 1,892 | 104 / 438 |
| 12s, 8 kills of changing nodes | 130 / 270 | 206 / 347 |

The last column does not compare: in the second run a survivor had itself restarted 21 s earlier.

A wrong guess was that a few seconds suffice. In 5 s a fresh JVM that also replays its log made only 750 to
7,100 calls. Skipping the validation of the warm-up's model and raising its concurrency gave 40,000 calls in
10 to 12 s. The price is readiness about 15 s after the start instead of 3 s. The node votes after about 3 s, so
redundancy does not wait. It cancels the warm-up when it has to lead, as after the loss of all nodes.

### A backlog on one key cost one read round trip per message

In one run (scale 0.3, 30,000 instances) some requests waited 109 s, while the rest were served. The cause
below was found by reading and reproduced in virtual time; that run was not repeated. A command behind a parked
one was prefetched once, so only its first miss loaded early. On a new leader the first miss is the mailbox.
After a rejected retry it is the request record. The deduplication record then loaded only at the head of the
queue, and the resends of the waiting calls kept the queue growing. The prefetch now repeats.
500 messages on one cold key take 3.3 ms instead of 276 ms in virtual time
(`EngineFencingTest.backlogOfOneKeyLoadsItsRecordsInParallel`).

### Smaller changes

| Change | Gain |
| --- | --- |
| A reset suspends that gateway's job demand. Leaders had leased to a dead gateway for 3 s. | Jobs that waited for their timeout: 466 to 979 per kill before, 13 and 33 after, both at scale 0.3 |
| A stopping leader chooses its successors by rank, not by the newest acknowledgement. | Its groups split 3 and 3 instead of 6 and 2 |
| At most two index scans run at once. They were 9% of a new leader's CPU in its first second. | Not measured alone |
| gRPC's "Stream Error" traces are off. | 250 stack traces less on the I/O thread in one run with a pause |

### Tried and not adopted

On one 8-core machine with three nodes and the generator, scale 0.1, four kills each:

| JVM options | Stall, median / worst | After the return |
| --- | --- | --- |
| Less inlining and compiler threads at nice 15, with the 5 s warm-up | 335 / 499 | 209 / 727 |
| `-XX:TieredStopAtLevel=1` | 283 / 286 | 251 / 261 |
| Defaults (eight kills, a later commit) | 206 / 347 | 130 / 270 |

An AOT cache and `-XX:PerMethodTrapLimit=0` were [tried later](#the-aot-cache-classes-help-method-profiles-hurt). Admission's second round, which discards the
answers of the first, is required for safety and stays.

## Results

Times are in ms, as median / worst. The build is that of "Test the return of leaderships" (6869054) before a
rebase, so it lacks the repeated prefetch. Every run had 0 violations.

### Separate machines

Scale 0.2 (6,000 messages/s), 100,000 live instances, 400 workers, one run of 1,030 s in which all 6.5 million
messages were verified. Kills and restarts hit one node every 22 s, which was down for 1 s and led 3 to 5
partitions, so the survivors' JVMs were warm. Pauses of 2 s rotated every 6 s. The stall is the longest wait in
the seconds of `bench --timeline` around the fault.

| 20 faults each | SIGKILL | SIGSTOP | SIGTERM |
| --- | --- | --- | --- |
| **Stall** | **433 / 744** | **615 / 769** | **314 / 456** |
| Limit for the worst | 500, missed in 3 | 1,500, met | 200, missed in all |
| Last new engine started, by the logs (clocks differ by up to 45 ms) | 77 / 184 | | 92 / 143 |
| Wait of the failed gateway's own clients | 538 / 923 | 1,409 / 1,928 | 68 / 424 |
| Worst wait from 1 s after the fault until the next | 338 / 637 | 286 / 1,406 | 335 / 522 |
| First second with p99 under 50 ms | 1 to 15 s in 10 faults, none in the others | 3 to 4 s in 11, none in the others | 2 s / 13 s |
| Jobs that waited for their timeout | 7 / 19 | 50 / 296 | 1 / 4 |
| Start of the process to all replicas admitted | 3,150 / 3,794 | | 3,226 / 5,563 |
| Start of the process to the end of the warm-up | 15,272 / 15,989 | | 15,422 / 17,749 |

No election started except after a fault or a transfer. The load was not sustained: the median latency was
27 ms, the longest wait per second before the first fault was 50 to 97 ms, and the survivors' event loops were
59 to 69% busy.

**The election is no longer the stall.** Engines run after 77 ms, and clients wait 433 ms. A handover has no
election and little less. [The time after the election](#the-time-after-the-election) attributes the rest, and has
the later figures.

### One machine

`chaos` with three nodes and the generator on 8 cores, which compilation saturates. Scale 0.1, 5,000 instances,
200 workers, 12 partitions, jobs with a timeout of 5 s.

| Scenario | Faults | Stall | Record and engines match | p99 back | Timeouts |
| --- | --- | --- | --- | --- | --- |
| `kill-leader` | 8 | 206 / 347 | 156 / 221 | 1,150 / 15,800 | 2 / 3 |
| `pause-leader` | 10 | 541 / 664 | 556 / 752 | 2,150 / 2,450 | 1 / 127 |
| `rolling-restart` | 6 | 387 / 632 | 2,052 / 2,552, after the exit | 19,800 / 20,800 | 1 / 2 |
| `reconnect-workers`, 2,000 workers | 3 | 5,545 / 5,872 | 417 / 801 | Once in 19,550 | 25 / 42 |
| `kill-all` | 3 | 46,453 / 54,598 | 13,966 / 14,469 | Never | 1,406 / 2,340 |
| `wipe-disk` | 2 | 371, 694 | 303, 438 | 3,750, 22,200 | 4, 3 |
| `old-disk` | 2 | 200, 156 | 114, 109 | 350, 300 | 4, 3 |
| `soak` for 70 s, a later build | 0 | 151 | No election | | 0 |

All 2,000 workers were served again after 5,830 / 6,448 ms, which misses the limit of 3 s; the generator itself
lagged by up to 1.4 s. The three `kill-all` faults came 3 s after each recovery, so their stalls overlap and the
cold cluster never worked off its backlog between them.

## A cold node that wins the election

On 48 machines at 30,000 messages/s, the control leader and the busiest leader were killed together every 14 to 15 s, so the
previous victims were still warming up. Elections took under 100 ms in the one fault whose logs were read, but a node that was
warming up won two partitions there, and requests waited 6.4 s. A node now campaigns 100 ms later while it warms up.

| | Faults | Stall median, ms | Worst, ms | Stalls above 1 s |
| --- | --- | --- | --- | --- |
| Before, 5.1 million instances | 20 | 347 | 6,356 | 7 |
| After, 600,000 instances | 20 | 366 | 544 | 0 |

The populations differ, and other changes landed between the two runs, so this is not the gain of that change alone. One wait
of 5.2 s remained in the second run. It began when two leaderships returned to a node whose warm-up had managed only 5,400 calls,
against 24,600 on another node: readiness is declared by time, however slow the machine is.

## The time after the election

The setup is that of "Separate machines". The evidence is a CPU profile with timestamps, and each thread's run time
and run-queue wait from `schedstat` in intervals of 75 ms, on the survivors and the generator.

| In the 500 ms after one kill | Measured |
| --- | --- |
| Index scans of the new engines | 36% of the survivors' CPU: about one core each, for 750 ms. They seek in several indexes of every slot, whatever the load. |
| Event loop and gRPC thread | Each runs about half of the time and waits for a core for another 30%. |
| Accepts of about 66 connections per survivor | About 90 ms of CPU, mostly interpreted, but spread evenly over 450 and 520 ms |
| The generator's one thread | 85% busy for 150 ms with the workers' reconnects, against 35% before |
| Deoptimizations, collections | 1 and 8 deoptimizations, and one pause of 12 ms: not the cause. An earlier kill, on younger JVMs, caused 4 and 25. |

### Netty accepted one connection per loop iteration

The first guess was the opposite: that bursts of 16 accepts held up established connections. A limit of 4 was built
first, but two facts contradicted the guess. Completions, which use the workers' new connections, had a
p99.9 of 374 ms and publications one of 159 ms. And the accepts came evenly, about 7 ms apart.

Netty's epoll listener continues while `lastBytesRead == attemptedBytesRead`. For a listener that compares the accepted
descriptor with 1, so it stops after each accept, whatever `maxMessagesPerRead` says. Each connection thus waited one
iteration of a busy loop for each connection before it. `AcceptBatching` turns the test off and accepts up to 32.
`AcceptBatchingTest` shows both behaviours.

### The generator measured its own reconnects

Workers shared the threads of the lanes, so a lane's requests waited for them. Their connections now have their own
threads. The definition of the stall is unchanged, and a completion that waits for a new connection still counts.

`chaos --scenario reconnect-workers --workers 2000` at scale 0.1, on one of two 8-core machines, one run per row. The first fault of
each run, on the coldest JVMs, is the worst.

| Variant | All workers served again, ms | Stall, ms | Worst generator lag, ms |
| --- | --- | --- | --- |
| Neither | 6,624, 4,377, 3,440 | 4,476, 3,347, 2,872 | 1,379 |
| Generator threads alone | 9,447, 5,318, 4,088 | 8,148, 4,737, 3,348 | 297 |
| Batched accepts alone | 2,193, 1,466, 1,146 | 2,026, 1,255, 896 | 1,381 |
| **Both, and the scan delay below** | **2,053, 976, 1,245, 1,120** | 1,997, 741, 1,010, 907 | 118 |

The generator's threads alone removed most of its lag and made the result worse. A faster generator probably only
lengthened the accept queue. The last run ended after its fourth fault, and an earlier one was lost after its second:
the node could not bind 26500 again. That machine's ephemeral port range includes it, and in the earlier run a client's connection held it.

### The scans of a new engine

| Variant, on separate machines | Kills | Stall, median / worst | Failed gateway's clients |
| --- | --- | --- | --- |
| Before | 20 | 433 / 744 | 538 / 923 |
| Generator threads | 5 | 355 / 541 | 446 / 698 |
| Generator threads, background pool at nice 15 | 5 | 329 / 416 | 438 / 544 |
| Generator threads, batched accepts | 9 | 174 / 277 | 288 / 360 |
| **The same, and wide scans delayed by 300 ms** | 9 | **111 / 430** | 220 / 479 |
| **The same in a second run, on the committed code** | 11 | **139 / 312** | 283 / 489 |

Rows 2 and 3 alternated within one run, as did rows 4 and 5. Rows 2 and 3 ran on older JVMs with 150,000 instances. The
430 ms is the first kill of its run; the next worst is 197 ms. The last two rows together give 20 kills with a median of
136 ms and a worst of 430 ms, without a violation among the sampled instances. The worst wait after a return in them was 603 ms.

A lower priority gained nothing beyond the noise. A scan also holds its store's lock while it copies from the write
buffers, so a preempted scan blocks reads. The delay applies to scans of at least 64 ranges in an engine's first 300 ms.
Its cost is that overdue timers, the existing job backlog, unacknowledged commands between slots and listing queries start up
to 300 ms later on a new leader. That was not measured separately. More gRPC threads and a separate acceptor were not tried.

### Handovers did not improve on one machine

`rolling-restart` at scale 0.1 on 8 cores, which the restarted nodes' compilers saturate. The median latency differed between the
runs (27, 30 and 40 ms), so they show neither a gain nor a loss. SIGTERM was not repeated on separate machines.

| Variant | Faults | Stall, median / worst |
| --- | --- | --- |
| Generator threads and scan delay | 9 | 352 / 601 |
| Batched accepts alone | 15 | 430 / 1,073 |
| All three | 6 | 559 / 736 |


## Restarts with several event loops

These runs used one shared machine of 32 vCPUs with other work on it (load average 8 to 20), three nodes pinned to 4 cores each,
loopback and 16 partitions. One node, which led 6 partitions, was stopped and restarted every 15 to 30 s, and the variants
alternated. Nothing in this section was repeated on separate machines. The build has two partition loops per node, and a new engine
seeks once per slot instead of 7 or 8 times.

### Pacing the handover

| Stall at SIGTERM, scale 0.1, 400 workers | ms |
| --- | --- |
| All groups at once | 122 (youngest JVMs), 53, 54, 66 |
| One group per loop every 400 ms, and 400 ms more before clients are closed | 74, 36, 34, 74 |

The 314 ms of the earlier build did not reproduce, even without pacing, so its cause is still not attributed: the machine, the load
and the build all differ. The gain of pacing is within the noise at this load. It was kept because it bounds the successors'
burst by one group per loop, and it costs up to 2 s of shutdown time. It was not compared at a higher load. In intervals of
100 ms, the closing of the clients' connections showed waits of about 40 ms, so the extra 400 ms were dropped.

### The AOT cache: classes help, method profiles hurt

Scale 0.1, `warm-up: 6s`, two restarts each. The cache came from 300,000 synthetic calls on three nodes in one JVM.

| Variant | First HTTP answer, s | Warm-up calls in 6 s | Worst wait after the return, ms |
| --- | --- | --- | --- |
| No cache | 2.5, 2.7 | 11,280, 11,821 | 65, 99 |
| Classes and profiles | 1.8, 2.1 | 4,355, 2,494 | 230, 217 |
| The same with `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 1.8, 2.0 | 3,180, 2,630 | 253, 454 |
| **Classes only** | 1.7, 2.0 | 12,658, 13,302 | 135, 97 |
| The same with both trap limits 0 | 1.7, 2.0 | 14,477, 11,506 | 73, 98 |
| The same with lower C1 thresholds | 1.7, 2.2 | 18,856, 14,374 | 83, 124 |

The lower thresholds are `Tier3DelayOn=1000`, `Tier3InvocationThreshold=50`, `Tier3MinInvocationThreshold=20` and
`Tier0InvokeNotifyFreqLog=5`.

The guess was that profiles would replace the warm-up. With them and no warm-up, requests waited 597 and 852 ms, against 966 and
1,144 ms without a cache, and the warm-up itself ran at a quarter of the speed. Why was not profiled; a compile queue that fills
at once is the likely cause. `node train` therefore records classes only, for which 15,000 calls suffice (25 s in all). The
launcher names the cache by a hash of the jars' and the JDK's sizes and times, and does not rely on the JVM to detect a stale one.
The trap limits showed no gain on the restarted node. Their effect on the survivors of a kill was not measured.

### A shorter warm-up trades the stall for readiness

Scale 0.5, 1,000 workers, with the cache; 0 violations in 1.9 million verified messages.

| `warm-up` | Ready after, s | Worst wait after the return, ms |
| --- | --- | --- |
| **12s** | 15.1, 12.9 | 190, 155 |
| 6s | 8.6, 8.9, 8.3, 9.2 | 434, 448, 475, 736 |
| 6s with the lower C1 thresholds | 8.5, 8.6 | 226, 484 |

6 s meets the limit of 10 s to readiness and misses that of 200 ms for the stall. The default stays 12 s: other nodes serve while
this one warms up, and it votes from the start. The lower thresholds were not adopted on two runs that disagree, without a measurement
of their cost under steady load. In the same run, the stall was 236, 112, 178 and 86 ms at SIGTERM, and 186, 87, 97 and 84 ms at SIGKILL.

An earlier attempt at this run failed its checker with missing and unexpected jobs. A generator of the previous run was still
connected to the same ports with the same job types, and took them.

### Scale 1

Default settings with the cache, 100,000 live instances, 2,000 workers, one run with a fault about every 30 s; 0 violations in
4.4 million verified messages. The first fault came about 50 s after the start. Times are in ms, in the order of the faults.

| | SIGKILL | SIGTERM |
| --- | --- | --- |
| Longest wait in the 2 s before the fault | 59, 304, 202 | 225, 124, 1,406 |
| **Stall** | **927, 368, 404** | **1,512, 197, 408** |
| Wait of the failed gateway's own clients | 1,142, 611, 555 | 170, 56, 229 |
| Start of the process to readiness | 15,000, 14,800, 14,800 | 14,500, 14,300, 14,300 |
| **Worst wait after the return** | **1,857, 1,063, 5,107** | **1,764, 1,389, 711** |

Two survivors now carry the load, where one event loop each had stalled for 2.7 to 4.0 s. The faults overlap: each SIGTERM came
11 s after a readiness, before latency had settled. The 1,512 ms began 0.9 s after the signal, at about the time of the last
transfers and the closing of the clients' connections; these were not told apart. The last two returns caused about 3,000 refusals.

**The return is now the longest stall.** It begins in the second of readiness, when a third of the clients move back at once, and
lasts 4 to 10 s while the leaderships follow. The likely cause is that 40,000 synthetic calls leave too much uncompiled for a third
of this load; it was not profiled. Not tried: a longer delay before the first leadership returns, pacing by the length of the
compile queue, and admitting clients gradually.

The [profile of this case](jit-and-failover.md) found two causes in the JIT compiler, and has the figures after their removal.
