# A timeout preceded a buffered message although its wait had not taken effect

**Found by** `HeldEffectSimulationTest`, seed 8, on `703433d5`.

**Symptom.** A creation took 18 s, because its wait's key was in a delayed slot. Meanwhile searches found no waiting instance, and a message was buffered.
The wait's timeout of 34 ms then won against that message. No order of the calls explains both.

**Cause.** [A buffered message follows the timers that were due before its publication](message-overtakes-overdue-deadline.md). That rule also took the timeout that began with the unregistered wait.
For every other call, that step happens when it takes effect, and the message is already buffered then.

**Fix.** A duration on the element that owns an undrained subscription does not precede its messages, as in 0.2.0. Dates, and the timers of enclosing elements, still do: they are deadlines that no delay moves.

**Regression.** The first version skipped that duration and fired the next timer, so [a later deadline overtook it](scripts/history/deadline-overtakes-earlier-timeout.py), as a tester of the fix found.
If any other timer precedes the message, all now fire in their order.

**Wrong guess.** That the checker was too strict, because the guarantees allowed this order. That sentence had come with the rule; the checker was older.

**Test.** `TimerOrderTest.bufferedMessagePrecedesTheTimeoutOfAWaitThatHasNotTakenEffect`, and seed 8 with its original workload. Seeds 1 to 200 pass.
