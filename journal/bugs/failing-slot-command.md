# A slot command that keeps failing raises no incident (open)

**Found by** reading the code.

**Symptom.** If a command between slots fails outside any step, it is repeated for ever. An instance that waits for it takes no input. `status`, the log and
`engine_work_failing` show it. The known triggers, message pages beyond a transaction's limits, are fixed, so it now takes a defect, which the test plants.

**Not fixed.** These designs were examined:

| Design | Problem |
| --- | --- |
| An incident in the failing slot | An open, close or answer fails in the slot of the key, which has no element. A delivery that fails before its step could not read its instance |
| An incident in the waiting instance, with the open still repeated | The instance is unsettled, so its incident is held and cannot be resolved |
| Withdraw the wait, and raise an incident | The step is acknowledged without its wait, so later messages without a TTL are lost. It covers only opens |

**Attempt.** A prototype raised an incident on the waiting element after 30 s without an answer, and wrote its record although the instance was unsettled. The test passed, but the incident was useless:
resolving it, reading its instance and cancelling it all stayed unanswered. It also listed an element of a step that had not taken effect, which no query may show.
Answering those calls means acknowledging the step without its wait, which is the third design. The prototype was removed.

Repeating loses nothing, and continues by itself once the cause is gone.

**Test.** `StuckWorkTest.openThatKeepsFailingRaisesAnIncident` is expected to fail. `repeatsAFailedOpenAndLosesNoMessage` shows the recovery.
