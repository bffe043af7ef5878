# An update of a user task with only an `action` is refused

**Found by** an independent test of 0.4.0.

**Symptom.** `{"action": "pause"}` got 400.

**Cause.** The parser required a property.

**Fix.** It requires a property or an action.

**Cost.** None.

**Test.** `UserTaskContractTest.updateMayHaveOnlyAnAction`.
