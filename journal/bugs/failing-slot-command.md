# A slot command that keeps failing raises no incident

**Found by** reading the code.

**Symptom.** If a command between slots fails outside any step, it is repeated for ever. An instance that waits for it takes no input. `status`, the log and
`engine_work_failing` show it. The known triggers, message pages beyond a transaction's limits, are fixed, so it now takes a defect, which the test plants.

**Designs.** All three were rejected at first:

| Design | Problem |
| --- | --- |
| An incident in the failing slot | An open, close or answer fails in the slot of the key, which has no element. A delivery that fails before its step could not read its instance |
| An incident in the waiting instance, with the open still repeated | The instance is unsettled, so its incident is held and cannot be resolved |
| Withdraw the wait, and raise an incident | The step is acknowledged without its wait, so later messages without a TTL are lost. It covers only opens |

**Attempt.** A prototype raised an incident on the waiting element after 30 s without an answer, and wrote its record although the instance was unsettled. The test passed, but the incident was useless:
resolving it, reading its instance and cancelling it all stayed unanswered. It also listed an element of a step that had not taken effect, which no query may show.
Answering those calls means acknowledging the step without its wait, which is the third design. The prototype was removed.

**Fix.** The third design, after 30 s. Repeating loses nothing and continues by itself, so a short failure still only repeats. Beyond that, an instance that nobody can query or cancel is the greater harm.
The objection holds for every incident of a wait, such as an invalid correlation key: the element does not wait until a user resolves it, and the incident says so.
The channel's leader reports the failure from a second transaction, which reads nothing. The element keeps the subscription as a failed event, and opens it again on resolution.

**Main keys and signals** get the same incident. A failing open of a main key blocked its instance, and one of a signal blocked all signals. The first needs feature level 5, because 0.4.0 could not resolve it.
The open for a signal has no time, so its 30 s count from the term's first sending.

**Not covered.** A close, whose element has ended, and a command that fails in the instance's own slot, where the incident would have to be written. They are repeated, and `status` shows them.

**Tests.** `StuckWorkTest.openThatKeepsFailingRaisesAnIncident`, `instanceWhoseOpenKeepsFailingCanBeCancelled`, `repeatsAFailedOpenAndLosesNoMessage`, and `FailingSlotCommandTest`, in which the failing delivery is expected to fail.
