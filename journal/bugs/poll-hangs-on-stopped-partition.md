# A poll was refused only after 70 s

**Found by** an independent test of [the fix that keeps a job unsettled](unreported-job-is-denied.md), which made it worse: 0.4.0 answers after 10 s, and the manual says 5 s.

**Symptom.** At the level `elements`, a poll of 1 s takes jobs, and its partition loses its quorum before the worker's name is stored.

**Cause.** The refusal waits for the jobs' returns, which are repeated for 60 s.

The same wait precedes the refusal of a late answer, and of a poll whose `idempotency-key` could not be stored.

**Fix.** `OutageTimer` ends each of these waits after 5 s without the partition's leader, or after 15 s. The returns continue.
The poll fails with "The outcome is unknown", and a poll with a key keeps its claim until the returns have ended. `UNAVAILABLE` would promise that the poll has left no lease,
and a "no jobs" on another node would then contradict it, which is the wrong answer that the earlier fix ended.

| Option | Result |
| --- | --- |
| Only 5 s without a leader | Under a one-way cut, each ping of the leader makes it seem reachable for 250 ms, so the wait lasts 70 s again |
| 5 s without a leader in total | One threshold, but it ends the poll during a one-way cut of 12 s, which `pollWhoseWorkerIsNotStoredIsRefusedOnlyAfterItsJobsAreAvailable` rejected |
| A timeout of 5 s, whatever the leader does | Not built: a slow partition would lose the polls whose names it stores in 5 to 10 s |
| **5 s in a row, or 15 s** | Chosen |

**My first version never released that claim.** An independent test of it cut a node off for 8 s, and all 20 repeats with the poll's key were refused although its job had been returned.
The receiver now learns of the returns' end. `IdempotentPollClaimTest.pollThatAnOutageEndsReleasesItsClaimAfterItsReturns` shows it.

**Cost.** One timer per poll that takes jobs from the level `elements` on. Such a poll gets 504 or `DEADLINE_EXCEEDED` where 0.4.0 answered `UNAVAILABLE`.

**Tests.** `PollAnswerSimulationTest.pollWhoseWorkerIsNotStoredEndsDuringALastingCut`, which was the expected failure, and `PollOutageSimulationTest`. On three real nodes, the poll now ends after 5.3 s if the other two are paused, and after 5.0 s if they are killed.
