# Finite work counted as an endless loop

The endless mode that this describes has been [replaced by an incident](../instance-clock.md#rules). Its expected failures pass, and its scripts assume the old mode.

**Found by** an independent model tester of BPMN.

**Symptom.** A multi-instance of 500 items with a costly mapping was acknowledged before its waits existed, so the next message was lost.
Separately, an endless loop that kept opening subscriptions in other slots could not be cancelled with 15 ms between nodes.

**Cause.** Any steps counted as endless after the work of 300,000 simple ones, including work that depended on where transactions ended.
An endless loop's task never waited, so each transaction opened a new subscription before the last one was registered.

**Fix.** Only a cycle can be endless. `Repetitions` counts, per scope, how often a node at which a cycle can be entered is activated,
and only work that is the same for every budget. A cycle is endless after more than 1,000 repetitions and that work. An endless
loop's task queues with the instance's other inputs. A cancellation overtakes any steps after that work, since a nested multi-instance can take hours.

| Option | Outcome |
| --- | --- |
| No bound: always wait for the end | An endless loop's creation is never answered, and no boundary event can end it |
| Count repetitions only, about 30,000 | A loop of 5 ms per iteration would take no input for ten minutes |
| Count per instance instead of per scope | The merges inside 30,000 loop instances look like one cycle |

With only the count, `CostlyInputTest` failed: the call that began an endless cycle of 50 ms per iteration timed out. A cycle whose repetitions write the same
values for that work now counts as endless too, since nothing but the time or a random number can end it.

No rule tells every long finite cycle from an endless one, because that is the halting problem. A finite cycle beyond both bounds still takes inputs between its steps.
Two promises conflict there: a finite run takes no input, and an endless one does. A rule that kept both would decide, for a script that steps any program, whether that program ends.

| Second attempt | Outcome |
| --- | --- |
| No bound on the count, so only unchanged writes show an endless loop | The cycle of 1,100 repetitions passes. An endless loop with a counter takes no input but a cancellation, and is not paced: one test each of `LongRunTest` and `ScaleTest` fails |
| Also count a cycle as endless if it has no exit | Not built. The usual endless loop has an exit whose condition is wrong, and its boundary timer would never fire |
| A higher bound | Not built. It moves the fault, and a costly endless loop takes inputs even later |

## Taking inputs without acknowledging

The wrong guess was that taking inputs and acknowledging the call are one decision. Only the first needs a bound. An instance in such a loop is still settled, so queries, timers and messages reach it.
But it is not *quiescent* until its agenda is empty, and the answers that promise waits now need that: those of commands, of live deliveries, of closes that confirm a message, and of start messages.
Nothing new is stored. A process without a condition, multi-instance or call activity repeats the same flows, so its loop is certainly endless, and is acknowledged as before.
That is wrong only if its forks alone multiply one token into tens of thousands.

Three calls were still acknowledged early. The first two [now wait as long as the third](long-cycle-of-signal-or-successor.md):

| Call | Why it did not wait |
| --- | --- |
| One that ends an instance whose successor loops | The attempt kept the start lock in transition. The next message arrived, but a search named both instances at once, and a cancellation of the ended one stayed unanswered. That one would also keep its closes, which block broadcasts |
| A broadcast | Not built. One endless instance would stop every throw event of that signal, and after 256 signals every broadcast of its name |
| A publication whose loop outlasts 5 s | [Without that bound](endless-loop-blocks-messages.md), one endless instance stopped feeds and the purge |

**Cost.** A command that advances an instance with a truly endless loop and a condition now times out, although it takes effect.
A long multi-instance answers no call but a cancellation until it has started all its items, and the call that began it may time
out. An endless loop whose iterations change variables and cost more than 300 simple steps takes inputs later than before. A loop that was endless before the upgrade is counted again.

**Test.** `LongRunTest`, `LongCycleTest` and `scripts/bpmn/long-cycle-acknowledged-before-its-waits.py`. `CorrelationPropertyTest` and `SettlementPropertyTest` also passed in a build
that counted every cycle as endless at once. `LongRunTest` also has an expected failure for steps that outlast the deadline of 10 s: an earlier success would be false.
