# A modification left a scope interrupted

**Found by** an independent test through the command line.

**Symptom.** An interrupting event sub-process had started by mistake, and a modification moved its token back to the main flow. No event sub-process of that scope reacted again: a message was ignored, and an error raised an incident.

**Cause.** The interruption closes those waits and sets a flag that nothing cleared, because without modifications an interrupted scope can only end.

**Fix.** An activation outside the scope's event sub-processes clears the flag and opens the waits. Tying that to the handler's termination would miss a handler that runs on beside the new token.

**Test.** `ModificationTest.tokenThatReturnsToAnInterruptedScopeReopensItsEventSubProcesses`. The random tests compare runs that all had the modification, so they could not show it.
