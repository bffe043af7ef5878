# A busy disk moved leaderships

**Found** by the first runs of three nodes with 5 million instances, which had 137 elections without a fault.

**Symptom.** In two further runs, 15 of the elections had the reason "the local log or state writer has stalled", and 13 were the returns of those leaderships 5 s later. Neither run had a timeout or a degraded node. No answer was wrong.

**Cause.** A leader called its storage stalled when its oldest request was 450 ms old, and handed over to any peer whose own was younger than 250 ms at that moment. Two things that a shared disk does looked the same:

| Event | Evidence |
| --- | --- |
| The log has a queue. After a pause of 100 ms at 70 MB/s, a sync waits for several batches of 4 MiB, and each can meet the next pause | Nine handovers in a run in which no fsync took 250 ms, and 143 took over 50 |
| A stall of all nodes ends a few milliseconds earlier for one of them | Six handovers in a run with exactly one fsync of over 250 ms on each node |

The log did not tell which of the two writers was late, so the first row may also have been the state writer, waiting for a flush. My first guesses, long collections and the health monitor, were wrong.

**Fix.** A writer is stalled only if it makes no progress: no fsync, or no write and no part of a flush. The successor must not have refused the leadership within the last election timeout.
A disk that stops is detected in the same tick as before. One that is only slower than those of the peers is left to [the health monitor](../node-health.md), which compares them.

Three real nodes at scale 0.4 then ran with a preloaded library that delayed `fdatasync` on a common schedule: in each 12 s, to multiples of 200 ms for 2 s, and once by 600 ms. In 72 s, the old code had 30 elections and the new one none, with the same latencies (one run each).

**Tests.** `ElectionTest.leaderWhoseLogHasAQueueKeepsItsRole` and `sharedStallThatEndsLastOnTheLeaderCausesNoElection`. `leaderWithStalledDiskHandsOver` has the same limit as before.
