# A surge of creations that take two transactions is admitted

**Found by** an independent test of 0.4.0.

**Symptom.** At twice the capacity, a third of the calls end after 10 s with an unknown outcome.

**Cause.** A call that waits for its instance's remaining steps is held, and a held call returns its credit. Only the limit of 100,000 held calls bounds the unfinished instances.

**Tried and undone.** While 32 new instances of one process had unfinished steps, the leader refused further ones, and they waited at their gateway. The surge then had no unknown outcome, and its first refusal came after 587 ms.
A second tester found two regressions, both worse than the bug:

| Case | With the bound | 0.4.0 |
| --- | --- | --- |
| 32 long creations, and 400 calls for other processes and messages | 90 and 173 refused, up to 7.3 s | None refused, 0.07 s |
| The repeat of an applied creation, with its idempotency key | "The request was not applied" | The first result |

The wrong guess was that a bound per process delays no other process. It is per process at the leader, but the refused calls form the whole partition's backlog at the gateway.

**Rejected.** A final refusal at 32 would also refuse an ordinary burst. Keeping the credit lets eight long creations block all other calls of a gateway.

**Fix.** The gateway gives each such process [a credit of its own](../held-calls-and-credit.md#long-first-steps). The leader refuses nothing, so a repeat still finds its stored result.

**Cost.** A short creation waits behind the long ones of its own process while those exceed that credit.

**Test.** `LongStartTest`, and `LongRunTest.noticeOfAHeldCreationReportsItsUnfinishedSteps`. They replace an expected failure that required the refusal at the leader.
