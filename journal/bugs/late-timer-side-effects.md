# Three side effects of the rules for late timers

[One clock per instance](../instance-clock.md) has since replaced these rules and removed their limits. The expected failures pass.

**Found by** an independent model tester of those rules. The fourth fault below was found by reading, during their repair.

## A wait behind two branches took an expired message

**Symptom.** In [the script](scripts/history/wait-behind-join-takes-expired-message.py), 14 of 29 instances took it after a node's pause, and none does now.

**Cause.** A timer's step takes the buffered messages of different keys in any order, and each one sets the step's time. After the older one, a join, a sub-process or the instance ended at that older time.

The same happened without a timer, if a delivery from another slot was delayed while a job ended the other branch.

**Fix.** `TokenTimes` records the latest arrival at each join, and the latest end of a branch in each scope. The tokens behind them carry that time as a lower bound of their waits.
The successor behind a timer's step counts from the latest message of that step.

**Rejected.** One maximum per instance would make a branch that follows only the older message miss what expired between the two.

**Limits.** An inclusive join ignores a branch that ended elsewhere, and of several tokens on one incoming flow only the first counts.
A token loses its bound at a boundary timer, or an event-based gateway's timer, that is due at once. The path behind an interrupting message counts from that message, also if the interrupted scope has taken a later input.
`DelayedDeliveryTest` has expected failures for the branch that ended elsewhere and for the interrupting message. The other limits come from reading.

**Cost.** Three optional fields of an element's details: 13 bytes per waiting join, and 8 per running sub-process or loop in which a branch has ended.

**Test.** `DelayedDeliveryTest`, and the cases of `LateTimerTest` that call `publishInReverseDeliveryOrder`.

## Each overdue timer before another slot's buffered message took 0.5 s

**Symptom.** Forty took 20 s in [the script](scripts/history/overdue-timers-stall-buffered-message.py), and take under 3 s now.

**Cause.** After the timer, the instance accepted no message. The channel ignores such an answer, and waited for its resend timeout.

**Fix.** The instance returns the delivery, and the channel sends a new one at once.

**Rejected.** Repeating the command locally: each resend would add another chain of repeats, and an old command makes the following waits count as later.

**Test.** `LateTimerTest.overdueTimersBeforeABufferedMessageWaitForNoResend`.

## A past date behind a punctual timer postponed signals by 500 ms

**Cause.** Such a date counts as late by a few milliseconds, and postponed signals got one round of the barrier per 500 ms.

**Fix.** In its first 500 ms, a postponed signal gets a round on each tick. The median in [the script](scripts/history/past-dates-postpone-signals.py) fell from 411 to 123 ms.

**Test.** `SignalAfterTimerTest.pastDatesBehindPunctualTimersPostponeSignalsBriefly`.

## A duplicate answer released a postponed signal early

**Cause.** All rounds of a postponed signal had its key as their id. A second copy of an earlier answer therefore counted, with a timer's earlier and shorter delay. More frequent rounds would have made that likelier.

**Fix.** Each further round gets a new key.

**Test.** `SignalAfterTimerTest.duplicateAnswerOfAnEarlierRoundReleasesNoPostponedSignal`.
