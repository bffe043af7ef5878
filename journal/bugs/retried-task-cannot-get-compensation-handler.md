# An active task in a cycle could not get a compensation handler

- **Found by** an independent test of the fixes.
- **Symptom.** The migration was refused, and so was the `--restart` that the refusal advised. 0.4.0 accepted it.
- **Cause.** A cycle through the task's interrupting boundary event counted as a possible completion, and an active task cannot lose its mapping.
- **Fix.** Only paths that a completion can start count. In a real cycle, an active activity without a mapping continues in the one with its id if that adds a handler, so `--restart` gives up only its earlier completions.
- **Test.** `MigrationTest.activeTaskInACycleGetsAHandler`.
