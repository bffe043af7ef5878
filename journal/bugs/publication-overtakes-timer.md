# A publication misses the wait that an overdue timer begins (open for messages)

**Found by** seed 937 of `BudgetIndependenceTest`.

**Symptom.** A timer precedes a wait for a signal, and becomes due while its node is stopped. A broadcast after the restart missed 228 of 3,000 instances
([script](scripts/history/signal-overtakes-overdue-timer.py)). A message does the same if it has no TTL, or expires before the timer fires.

**Cause.** A publication is matched in the slot of its key, which knows only the waits that exist. The signal barrier waited only for the opens of committed steps.

## Signals

**Fix.** A partition answers the barrier only once the timers that were due at the query's arrival have taken effect, and the opens up to then are acknowledged.
`TimerProgress` looks for such a timer in the index, among the held inputs, and among the instances that a timer has left unsettled. None of those waits for a signal, so there is no deadlock,
and later timers do not count, so a loop over a past date does not starve it.

**Limits.** An instance whose steps have run long enough to be cancellable is not awaited, or one instance could stop all signals for hours. The unsettled instances are known only in memory,
up to 100,000, so a step whose timer fired before a change of leader or a slot move is not awaited either.

**Cost.** A signal waits for the backlog of due timers in every partition, and for the buffered messages that their steps take. Beyond its deadline the outcome is unknown, as for a large fan-out.

An independent model tester found that 20 costly instances of a process without any signal delayed broadcasts by 24 s. The steps of such a process are no longer awaited.
Another found that the timers which those steps hold still were (`scripts/bpmn/held-timer-blocks-signals.py`), so they are exempt too.

**Test.** `SignalAfterTimerTest`. Seeds 901 to 1,200 of `BudgetIndependenceTest` pass, and the script finds no missed instance.

## Messages

**Attempt.** A prototype sent each message without a TTL through the same barrier. The test passed, for the main key and for another slot. But while the other partition was unavailable, a publication for a key
without any wait got no answer in 60 s. TTL 0 is the default of REST, so one partition without a leader would stop those publications everywhere. The prototype was removed.

**Why no exact fix keeps partitions independent.** The slot of the key cannot tell whether an unavailable partition has an overdue timer that leads to this key, because the key is computed only when the timer fires.
It must either wait for that partition, or answer and later compare the due time with the time of the publication. Those come from two clocks, so a message without a TTL could then reach a wait that began after its acknowledgement.

Firing the timers of the instance that is stored with the key's mailbox would cover main keys only, and was not built.

**Test.** `TimerOrderTest.publicationWithoutTtlReachesTheWaitThatAnOverdueTimerBegins` is expected to fail.
