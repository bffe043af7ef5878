# An empty string as a task's priority or candidates raises an incident

**Found by** an independent test of 0.4.0.

**Symptom.** `""` left the assignee and the dates unset, as documented, but failed the other three properties.

**Cause.** Only `null` was tested before the type.

**Fix.** So is the empty string.

**Cost.** None.

**Test.** `UserTaskTest.emptyStringLeavesAnyPropertyUnset`.
