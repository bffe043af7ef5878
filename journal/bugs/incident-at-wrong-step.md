# An incident could go to a step that had not failed

**Found by** reading the code.

**Symptom.** None was seen on a cluster. In the engine's tests, a step got the incident "writes more than" for the sum of its own
writes and those of an earlier step.

**Cause.** `StepGuard` names a failed step by its number, and relies on an identical rerun. But the budget reads the clock, so a
rerun could end its steps elsewhere, and a lease or delivery could get the number. Separately, the host's limits on reads and writes
apply to a transaction, so whether a step exceeded them depended on where the budget had ended the previous one.

**Fix.** A rerun gets the first run's answers of the clock, and a failure applies only to the element that had it. Ignoring the
clock in a rerun would not do: the steps would then go past the point at which the first run stopped. A step that fails after
others is deferred, and gets an incident only if it fails as the first of a transaction, exceeds a limit of its own, or cannot be deferred.

**Cost.** Such a step takes one more transaction before its incident.

**Test.** `RerunTest`: `stepGetsNoIncidentForTheWritesOfAnEarlierStep` fails without the fix.
`rerunGetsTheClockAnswersOfTheFirstRun` and `incidentBelongsToTheFailedStepWhateverTheClockSays` cover the clock.
