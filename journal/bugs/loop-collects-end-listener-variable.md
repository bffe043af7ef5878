# A loop collected the variables of its called process's end listener

**Found by** an independent test of the fix that keeps such variables in their process.

**Cause.** A call activity that propagates nothing still takes the variables that its loop reads, and that path did not revert the listeners' values.

**Fix.** It reverts them as the other path does.

**Test.** `ExecutionListenerTest.loopDoesNotCollectTheVariablesOfItsCalledProcessesEndListener`.
