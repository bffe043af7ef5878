# A listener's incident cannot be corrected

**Found by** an independent test of 0.4.0.

**Symptom.** After a failure with variables, `incident resolve --variables` succeeded and the repeated job had the old value. A corrected variable of a pending completion was overwritten again. With an `updating` listener, the correction was refused.

**Cause.** A listener is a hidden child with a scope of its own, but its incident names the owner. An update wrote behind the child's values, or began a second transition of the task.

**Fix.** An update of the owner also replaces the child's values of the same name. It changes those of a pending change, and skips the `updating` listener, only during an incident: otherwise it could replace a value that a listener has just checked.
Storing a failure's variables in the owner instead would not have helped with pending changes, or with stored state.

**Cost.** `SetVariables` looks at its element's last child.

**Test.** `ExecutionListenerTest.correctionReplacesTheVariablesOfAFailure`, `TaskListenerTest.correctionOfAFailedListenerNeedsNoUpdateAndReachesTheCompletion`.
