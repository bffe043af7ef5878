# A token in another event sub-process left its scope interrupted

- **Found by** an independent test of 0.4.0.
- **Symptom.** After a move from an interrupting event sub-process into another one, the scope's event sub-processes did not wait again.
- **Cause.** `Activations` ended the interruption only for a token outside all event sub-processes.
- **Fix.** It ends it for a token outside the running one.
- **Cost.** None.
- **Test.** `ModificationTest.tokenInAnotherEventSubProcessAlsoEndsTheInterruption`.
