# A skipped escalation took the path that its interruption excludes

- **Found by** an independent test of the fixes.
- **Symptom.** Skipping an escalation end event completed its sub-process, although an interrupting boundary event catches it.
- **Cause.** Only terminate and error events counted as having no certain successor.
- **Fix.** The skip of an end or intermediate escalation is refused if an interrupting event would catch it, or could if its code fails. Refusing all escalations would have stopped skips that equal the event's completion.
- **Test.** `ModificationTest.escalationIsSkippedUnlessItWouldInterrupt`.
