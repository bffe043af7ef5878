# The stall at a node's return

**Problem.** With 200,000 instances at scale 0.66, a node's return stalled clients for 292 ms in the median and 695 ms at worst. A few commits earlier it had been 195 and 352 ms.
The suspect was [the shorter warm-up](early-return.md). Nobody had traced a return at a real size.

## The timeline

[The tracing patch](failover-order.md) stamped a quarter of the requests, and sampled each thread. Three nodes of 4 cores had 4.9 million instances at scale 0.66.
The host withheld 2 vCPUs on average, and the longest wait in 2.6 s without a fault was 145 and 215 ms. Leaderships returned only once the compilers were idle.

| | After a kill | After a planned stop |
| --- | --- | --- |
| Ready after the start, s | 25.4, by the limit of 20 s | 24.0, by that limit |
| Longest wait before that, and when | 424 ms, at 12.5 s | 465 ms, at 8.5 s |
| Longest wait in each second from readiness, ms | **610**, 141, 175, 133 | **386**, 136, 129, 107 |
| The survivors' background threads during that wait, cores | **1.5 and 1.5** | **1.1** and 0.1 |
| The same in the other slow periods | At most 0.2 | At most 0.2 |
| The returning node's compilers, cores | 1.1 | 1.0 |
| Refusals | 201, after at most 100 ms | 0 |

Four more runs were planned, to compare the ends of the warm-up. My script's timeout ended them during their final check, which waits up to 15 s for the slowest job, and their reports were lost.

## Causes and changes

**1. Every leader scanned all its leases.** A gateway's first demand registers it at all partitions. Each then reads its lease index, to offer the leases whose pushes may have been lost.
That is a seek in nearly every slot, over the tombstones of the last job timeout, on up to four threads per node. A restarted gateway has a new incarnation and no lease.
A leader now remembers which gateways its passes have found or that have registered, and skips the pass for any other, unless slots have arrived that it has not read yet.

| Background CPU of both survivors in the second after readiness; 60,000 instances, scale 0.2 | ms |
| --- | --- |
| Before | 118, 202 |
| After | 48, 2. Peaks of about 45 ms also occur at other times |

**2. The returning gateway took its clients for a surge.** It compares demand with its own earlier rate, which is 0. So a slow half second was refused, where any other gateway queues it.
For `max-slowdown` after readiness, no demand is new now. `OverloadTest` shows the refusals without that; that the 201 above had this cause is inferred from their short wait.

I first used one rule for this and for a failover, in place of the factor of 2 there. The expected failure for a cold leader's backlog then passed, by the phase of its retries and not by more capacity.
An election during a storm of retries would also have opened the gates for 3 s. So the factor stays.

**3. The warm-up again waits for idle compilers.** Three nodes shared 7 cores of a busy machine at scale 0.4, with one or two returns per row:

| The warm-up ends | Ready after, s | Longest wait in the 2 s from readiness, ms |
| --- | --- | --- |
| After 40,000 calls | 16.1, 18.5 | 220, 252 |
| The same, but leaderships wait for idle compilers | 18.3 | 156 |
| **When the compilers are idle too** | 24.0 | 128 |

That agrees with the earlier figures, and with the 75 ms that the shorter warm-up had cost when it was introduced. It gives up readiness within 20 s, which 5 million instances had missed anyway.

## Result

Five million instances at scale 0.66, without the patch, on a quiet host. [Performance](../docs/performance.md#five-million-instances) has the commands. The old code was not measured on that host, so the gain of the three changes in the stall is not shown.

| ms, in order | Stall at the kill | At the return |
| --- | --- | --- |
| First run, before any message expired | 330, 202, 535, 175, 227, 110, 188, 112, 150, 122, 147, 222, 298, 132 | 272, 231, 352, 319, 190, 222, 324, 492, 188, 346, 365, 366, 312, 195 |
| Second run, with expiry and 2 s of downtime instead of 1 | 362, 483, 392, 768, 204, 823 | 658, 424, 743, 323, 386, 891 |

No call was refused in these 20 kills. **The second run misses both targets, and was not traced.** Expiry is its main difference, and adds to the work of two survivors and of a new leader's scans. The next timeline should start there.

## Wrong guesses

- **That the background threads were compaction, and then that they served the index's catch-up.** Compaction has threads of its own, and the index had restarted 20 s earlier. Only the time of the peak pointed at the registration.
- **That the nodes make reconnects slow.** In a profile of 2,000 reconnects, a node's loops did no more work than in a quiet second, and the generator twice as much. At a kill, its median connection was created 114 ms after the reset,
  and accepted 26 ms later. Its threads first handle all closed connections. On two cores, 666 reconnects took 0.75 s at a first kill and 0.24 s at the second, so most of that is its cold code.

## What remains

The wait while the node catches up has no single stage. Two leaders' loops use 1.7 to 1.9 cores and wait for a core for up to 1.1, fsyncs on the shared disk took up to 62 ms, and the slowest calls need three commits.
A planned stop has the same floor: its reconnects cost what those of a kill do, and its handover took 90 ms with fsyncs of 30 to 43 ms.
