# A rerun dropped its caller's success actions

**Found by** independent model testers of load and of messages, in three forms.

**Symptom.** After 16 steps of timers or deferred work had exceeded a limit, no timer of the partition fired. After 32 failed
leases, no job of that type was delivered. A held call that raised such an incident blocked its instance.

**Cause.** A step that throws makes its transaction run again. `discardChanges` cleared all success actions, including those that
`TaskQueue`, `JobQueue` and `HeldInputs` had registered before the first run in order to free their entry.

**Fix.** `Execution.runTransaction` keeps the actions that existed when it began, which covers every caller. A held call that
expires now also starts the next input of its queue.

**Cost.** None.

**Test.** `RerunTest`: `timersFireAfterManyFailedSteps`, `jobsAreDeliveredAfterManyFailedLeases` and
`instanceTakesCallsAfterAFailedStepOfACallThatWasHeldTwice`.
