# A later timer or input overtook an overdue timer

**Found by** an independent model tester of BPMN. The other inputs were found by reading the code.

**Symptom.** After a restart, the later of two timers won in 120 of 120 instances, and in a burst in 1,300 of 3,000. Of two dates that had passed before
their waits, the first in the document won. A job result, message, signal, cancellation or variable update could overtake an overdue timer in the same way.

**Cause.** Each due entry was a task of its own, and nothing ordered an instance's tasks and requests. While the earlier timer's transaction was parked or not yet
scanned, any other ran. A past date was replaced by the current time, which erased its order.

**Fix.** One rule in `Settlement.acceptsInput`, which every input passes: a timer counts as having arrived at its due time. An input that finds such a timer
queues behind it, among the instance's held inputs. The timers come from the instance's own elements, so the rule needs no scan and holds in a new term.
A timer stores how far its date had passed. An input lets new overdue timers pass at most 16 times, or a loop over a past date would starve it.

| Option | Outcome |
| --- | --- |
| An ordering key per slot for due tasks | Orders timers only, and one cold instance delays its whole slot |
| Fire the timers in the input's transaction | Firing can unsettle the instance, and a delivery would re-enter the matching |
| Compare with the time at which a held input runs | A job result that arrived in time loses to a timer, only because it was held |

**Cost.** Each input looks at the timers of its instance's loaded elements. One that meets an overdue timer takes two more transactions, and loads up to 256 elements.
A larger instance [relies on the index](large-instance-overtakes-timer.md).

**Test.** `TimerOrderTest`, and `BudgetIndependenceTest`, which compares random models on warm and on cold engines.

**Wrong guess.** The comparison first hung: the generator can produce event sub-processes that start each other without end. It now skips those models.

**A first version delayed inputs.** An instance whose timer left steps for a second transaction took no input until the index had worked through the whole burst,
and a read ended at its deadline. Steps for which an input waits now have a queue of their own. Such a queue for all continuations overflowed in a burst
(`TimerOrderTest.inputDoesNotWaitForTheTimersOfOtherInstances`).

**What remains.** `BudgetIndependenceTest` fails on release 0.2.0 at seed 4. With the fix, seeds 1 to 936 pass. Seed 937 differs: a signal is published while a timer is overdue,
and so misses the wait that this timer begins. That has [its own entry](publication-overtakes-timer.md).
