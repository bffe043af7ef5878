# The purge deleted a message that an unfinished timer's wait would have taken

[Every long step](purge-overtakes-step-of-call.md) has since held the bound, [in any number](many-timer-steps-release-purge.md).

**Found by** reading the code, and confirmed by `PurgeBoundTest`.

**Symptom.** A message that expired after a timer's due time was deleted before the wait behind that timer began, if more than the watermark's lag of 5 to 10 s passed in between.

**Cause.** The purge bound covered only the entries that the index had not handled. It missed a timer's step that spans transactions, a timer that another step holds,
and a *late timer*: one that a delayed timer's step starts, and that counts from before its index entry.

**Fix.** `TimerProgress`, which knew the unfinished timers for signals, now also gives the purge bound. A process without a message wait or call activity is exempt.
Late timers are kept in memory, in batches of 100 ms, until the index has passed their entries. After a change of leader, a slot move or a clock correction, the bound is unknown until all entries that were due then have finished, so the watermark stays where it was.

| Alternative for late timers | Why not |
| --- | --- |
| Put the entry at the earlier time | Each one would reset its slot's scan, so a burst would rescan its tombstones and held timers per page |
| Keep the step's marker until they have fired | An instance with over 256 elements cannot list its timers, and a marker that stays would stop the purge for good |

**Cost.** One timer's long step in a process that may catch messages delays the cluster's purge until it ends, counts as endless or is cancelled. No publication waits for it.
Other long steps do not hold the bound: their calls are unanswered meanwhile, so no time is promised for their waits.

**Limit.** Beyond 100,000 unfinished steps in a partition, only the first 100,000 and the opens of the others hold the bound.

**Test.** `PurgeBoundTest`, with restarts and slot moves. On one node, the wait behind a step of 117 s missed a message with a TTL of 4 s. It now takes it, and the watermark lags by up to 109 s instead of 13 (one run each).
