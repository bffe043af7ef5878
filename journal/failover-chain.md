# The chain of a failover

## Problem

At scale 0.66 on three nodes of 4 cores, release 0.3.0 stalled clients for 425 ms in the median and 746 ms at worst, and p99 needed 8 s to recover.
The limit is a pre-vote, a vote, the term's first commit, and the three commits of a message to another slot: about 50 ms at this load's commit time of 8 ms.

## Method

A patch that is not in the repository stamped a quarter of all requests at nine points in all processes, and each change of role, engine start, recovered outbox entry and accept.
It also sampled each thread's run time. Unless stated, the machine was an otherwise idle VM with 32 AMD EPYC cores, and the command that of [the benchmark](failover-benchmark.md).
Each column is one run of three kills, with the patch, and none had a violation. Times are in ms from the first connection reset, for the last of the moved partitions.

| | Before | Changes 1 to 7 | Also 8 to 10 |
| --- | --- | --- | --- |
| Leads | 70, 52, 69 | 38, 86, 19 | 18, 16, 12 |
| Engine started | 193, 112, 109 | 93, 153, 51 | 58, 31, 24 |
| Inherited outbox found | 699, 460, 518 | 114, 174, 66 | 105, 62, 47 |
| Longest wait of a publication to its own slot | 387, 254, 277 | 171, 263, 97 | 154, 103, 87 |
| Of a call that waits for another slot | 747, 557, 544 | 283, 395, 130 | 295, 138, 141 |
| Of a job's completion | 654, 336, 409 | 314, 347, 169 | 221, 129, 137 |
| **Stall** | **769, 568, 588** | **314, 395, 186** | **298, 149, 141** |
| Until p99 is under 50 ms | 13,150, 9,950, 1,650 | 400, 300, 150 | 950, 150, 100 |
| Stall at the return | 347, 821, 490 | 209, 311, 199 | 204, 191, 133 |
| Stall beside a cold node, one kill | Not run | 1,109, with 895 refusals | 336, with 1 refusal |

The first column's run waited 12 CPU-seconds for its host, and the others at most 3. The last column also has the gateway's new gRPC transport and a cheaper engine, so its gain is not that of changes 8 to 10 alone.

## Changes

No change was timed alone from end to end: one kill takes 35 s, and kills differ by more than most changes gain. Each row gives the quantity that only its own change affects.
Figures marked "shared" are from a machine with other work, with 3 cores per node at scale 0.35.

| # | Change | Its own effect |
| --- | --- | --- |
| 1 | A second reset keeps the scheduled campaign. Nodes that dial at once have two connections, and the second reset restarted the timer with a rank delay that counted the dead leader | The pre-vote began after 22 to 24 ms in such a kill, and now after 1 to 7 ms (shared) |
| 2 | `LoopPool.prepareForSurge`: all threads and no pacing for a second | The samples had spread the loops after 160 to 730 ms (shared), while each survivor used 1.2 to 1.9 of its 3 cores. The first two rows above are mostly this change |
| 3 | A leader change resends only to that partition | One copy of each command to that partition, instead of six copies of every command (`OutboxRecoveryTest`) |
| 4 | One probe of all slots, and the outbox's scan without waiting for an apply, in a queue of their own | From the engine's start to the outbox: 348 to 506 ms before, 15 to 47 ms after |
| 5 | A gateway keeps its credit for the new leader's first 200 ms | A new leader's first grant is about 8 calls; 200 waiting calls now leave at once (`OverloadTest`). Real kills had waited up to 45 ms for credit (shared) |
| 6 | `-XX:-ProfileExceptionHandlers` | A first kill had discarded Netty's `epollInReady` and `flush0`, and a method of the job's completion. None of them since (shared) |
| 7 | The warm-up's load pauses after each call while real calls need the node | Almost none: see below |
| 8 | The paused clients all call at the same instants, and readiness spreads the loops | The warm-up's CPU after the kill beside a cold node: 0.77 cores before, none measurable after; it may have ended by then |
| 9 | The warm-up rehearses a reset | The gateway's probe is a query, whose unloaded class had discarded `RequestExecutor.executeCommand` 78 ms after a first kill. About twenty lambdas were linked on the loops (shared). Not traced again |
| 10 | The generator's channels no longer search for OpenCensus | An artefact of the benchmark: a tenth to a sixth of its worker threads' time in a kill, under one lock (shared). Compare releases with the same generator |

## Against release 0.3.0

Unpatched and alternately, both under the new generator, with history on in the new build. The first two pairs of runs waited up to 26 CPU-seconds for their host, together with a capacity run.

| ms | 0.3.0 | New |
| --- | --- | --- |
| Stall | 491, 616, 447; 578, 373, 398; 724, 347, 386 | 240, 164, 146; 247, 205, 187; 273, 156, 167 |
| At the return | 461, 266, 406; 604, 741, 590; 375, 541, 401 | 352, 190, 174; 193, 203, 199; 239, 195, 154 |
| Jobs that waited for their timeout | 10, 9, 12; 10, 0, 0; 9, 3, 5 | 3, 5, 3; 7, 3, 4; 8, 3, 3 |

Release 0.3.0 gained nothing from the new generator, so the gain is the nodes'. Each release had one refusal, in one run; its cause is unknown.

## Tried and dropped

A planned stop stalls longest when the node's workers leave, seconds before its handover, and no reset announces that. I called `prepareForSurge` whenever the count of connections rose by 16 within 100 ms.
Two stops took 338 and 209 ms with it, and 294 and 223 ms without. Their slowest calls were still completions that waited 170 to 290 ms for a new connection. The returns took 182 and 167 ms against 276 and 275,
but 173 to 273 ms in five kills with it, so no gain was shown.

## Wrong guesses

- **That the reconnecting clients delay the election by their cost.** An accept took 0.15 ms. The cause was that all loops shared one thread, which the pacer held at 80%, beside idle cores.
- **That a fifth of the warm-up's calls would cost a fifth.** Spread evenly, they formed no batches, and the load still took 0.8 to 1.1 cores. In bursts every 250 ms, the compilers would drop their queued methods,
  which they do after 50 ms without a call; hence `TieredCompileTaskTimeout`.
- **That a killed process's threads hold its sockets for long.** Its last event was 4 to 18 ms before the first reset.

## Not built

| Option | Why not |
| --- | --- |
| Asynchronous logging | The pre-vote starts 4 ms after the reset, with all its log lines. A kill would lose the last lines |
| Followers that keep the outbox in memory | It is found 15 to 47 ms after the engine's start, beside the first commit |
| An election without a pre-vote after a reset | It would save 2 to 5 ms, and one broken connection could depose a leader |
| Excluding the warm-up's gRPC client from C2 | 3% of C2's time. Its profile is flat: 4,562 methods, none above 1.5%, and 7% of repeated compilations. So leaderships still return only after 25 to 31 s |
| Fewer jobs that wait for their timeout | 3 to 9 per kill are 2 to 6 ms of the dead gateway's jobs. Only a receipt from the worker would show which it has got |

## What remains

- A run's first kill is still the slowest. Its survivors compile with 0.6 to 0.7 cores, against 0.2 later, and their loops wait for a core for 0.6 to 1.2 cores in all.
- After the outbox is found, a held call needs three more commits on busy loops: 70 to 230 ms.
- A planned stop misses 250 ms in half of the stops, as its workers reconnect. Ending their streams gradually was not tried.
- State that exceeds the page cache, 5 million instances and clients that retry after 2 s were not measured.
