# A publication misses the wait that an overdue timer begins

[One clock per instance](../instance-clock.md) has since removed the limits of 16 and 32 and the missed computed names. The case of another key is part of the fault model.

**Found by** seed 937 of `BudgetIndependenceTest`.

**Symptom.** A timer precedes a wait for a signal, and becomes due while its node is stopped. A broadcast after the restart missed 228 of 3,000 instances
([script](scripts/history/signal-overtakes-overdue-timer.py)). A message does the same if it has no TTL, or expires before the timer fires.

**Cause.** A publication is matched in the slot of its key, which knows only the waits that exist. The signal barrier waited only for the opens of committed steps.

## Signals

**Fix.** A partition answers the barrier only once the timers that were due at the query's arrival have taken effect, and the opens up to then are acknowledged.
`TimerProgress` looks for such a timer in the index, among the held inputs, and among the instances that a timer has left unsettled. None of those waits for a signal, so there is no deadlock,
and later timers do not count, so a loop over a past date does not starve it.

**Interrupted steps.** The unsettled instances were first known only in memory, so a change of leader or a slot move let a signal pass. Such a step now leaves an entry in the index at its timer's due time, which the next owner finds
like an overdue timer. That costs a put and a delete. Queueing that entry as a held input was rejected, because the steps of a burst would then all count as awaited.

**Long steps.** An instance whose steps had run long enough to be cancellable was first not awaited, or one instance could stop all signals for hours. The barrier's answer now lists the constant signal names of such instances,
and only those signals are postponed, to a round every 500 ms. They can time out meanwhile, and take at most half of the barrier's capacity.

**Buffered messages.** An independent history tester found that one instance which took 4,000 buffered messages after a timer blocked all signals for up to 36 s ([script](scripts/history/buffered-messages-block-signals.py)).
Each message is a short run of its own, so the step never counted as long. It now does after 100 messages, counted in memory. Counting from the first message was not built: a called process behind one buffered message could then miss a signal.

**Successors.** A review found that an instance which a timer ended caught nothing, so no signal awaited a successor that started in a later transaction. The ended instance now keeps its marker, with the names of the process's latest version, until the successor has settled.

**Called processes.** The names of a long step include those of its loaded called instances, and of up to 32 processes that it can call by a constant id.

**A second overdue timer.** Its index entry has the time of the first timer's actual firing, which can follow the query, so the signal passed it. An independent model tester showed that for 4,541 of 5,000 instances ([script](scripts/history/signal-overtakes-second-overdue-date.py)). `LateTimers` now reports the names of such timers with the time from which they count.
Extending the query's time instead would have let one loop over past dates hold all signals.

**Unrelated signals.** Every signal still awaited a step of any process with a signal event, until it had done the work of 300,000 steps. Pauses between costly steps, or waits that were slow to register, made that 5 to 23 s or more.
If all names of the process are known, only those signals now await a timer that is overdue by 500 ms. Beside 20 costly instances, a broadcast then took 0.7 s instead of 27 (one run each). Naming every step at once was rejected, because a postponement costs up to 500 ms, and a usual step takes a few commits.

**What remains.** A computed name or process id is unknown until the wait begins, since the step's last script can set its variable. An exact fix must therefore hold every signal for the whole step, or publish the signal and retain it for the instance.
The first lets one instance stop all signals. The second acknowledges a signal before a wait has received it, and needs a stored subscription to all names. Evaluating the name in advance would only be a guess.
`SignalAfterTimerTest.signalWithAComputedNameWaitsForALongRunningStep` is expected to fail.

**Cost.** A signal waits for the backlog of due timers in every partition, and for the first 100 buffered messages that each step takes. Beyond its deadline the outcome is unknown, as for a large fan-out.

An independent model tester found that 20 costly instances of a process without any signal delayed broadcasts by 24 s. The steps of such a process are no longer awaited.
Another found that the timers which those steps hold still were (`scripts/bpmn/held-timer-blocks-signals.py`), so they are exempt too.

**Test.** `SignalAfterTimerTest`. Seeds 901 to 1,200 of `BudgetIndependenceTest` pass, and the script finds no missed instance.

## Messages

**Attempt.** A prototype sent each message without a TTL through the same barrier. The test passed, for the main key and for another slot. But while the other partition was unavailable, a publication for a key
without any wait got no answer in 60 s. TTL 0 is the default of REST, so one partition without a leader would stop those publications everywhere. The prototype was removed.

**Why no exact fix keeps partitions independent.** The slot of the key cannot tell whether an unavailable partition has an overdue timer that leads to this key, because the key is computed only when the timer fires.
It must either wait for that partition, or answer and later compare the due time with the time of the publication. Those come from two clocks, so a message without a TTL could then reach a wait that began after its acknowledgement.

**Fix with a TTL.** The waits of a timer's step begin at its due time, as those of a delayed delivery begin at its match time. No publication waits, and the delay travels as a duration, so this holds for every key.
A partition's purge bound stays below its first unhandled due task, or the message could be deleted first. Expired messages therefore stay on disk during a backlog.

An independent history tester found that a second overdue date undid this, because a past date is due when its wait begins ([script](scripts/history/second-overdue-date-misses-message.py)).
A date that follows the previous timer's due time now keeps its own time. `PT0S` and earlier dates inherit the previous due time, also for their order against inputs.
A loop over such a timer would keep one time forever, so its waits would take long-expired messages and hold the purge bound. At most 16 consecutive timers therefore inherit, which is also the number of rounds for which an input waits.
That costs three stored fields, which older records lack without harm.

**Fix without a TTL.** `PublicationGate` queues the publication behind the overdue timers and unfinished timer steps of the instances that its key has placed, if their process may catch its name.
A check in memory lets it pass at once while its slot has no unfinished timer.

| Option | Outcome |
| --- | --- |
| Let the earlier start of the wait match TTL 0 too | Not built. [The audit](../audit.md) showed that this revives a message after a correlation has got `NOT_FOUND` |
| Wait for all timers of the slot or partition | Not built. Unrelated keys would wait for a burst, a costly step or an unavailable partition |
| Check only the instance in the key's mailbox | Not built. It needs no scan, but misses a second process with the same main key |

**Cost.** While its slot has an unfinished timer, a publication without a TTL takes a scan, a second transaction and up to 32 reads. It waits for as long as a timer's step of its own key takes.

**What remains.** TTL 0 for a key that has not placed the instance, or for more than 32 instances of one key. For a key in another slot, a delay under 500 ms does not count, as for any wait.
Neither breaks the promise for TTL 0, which covers the waits that have taken effect. Paging through all instances of a key was not built: with many of them some timer of the slot is nearly always unfinished, so each publication would read them all.
`publicationWithoutTtlAwaitsTheLastOfManyInstancesOfItsKey` is expected to fail. [Unfinished timers now hold the purge bound](purge-overtakes-timer.md). A cycle that counts as endless ends the timer's step.

**Test.** `MessageAfterTimerTest`, which also checks that other keys and names pass held, costly and numerous timers. `TimerOrderTest.publicationWithoutTtlReachesTheWaitThatAnOverdueTimerBegins` is expected to fail for another slot's key.
Before the fix, [the script](scripts/history/message-overtakes-overdue-timer.py) missed 2,000 of 2,000 expiring messages and 80 of 1,000 without a TTL. It now misses none.
