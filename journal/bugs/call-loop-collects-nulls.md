# A multi-instance call activity collected nulls

**Found by** a model tester who replayed issues of Camunda's tracker.

**Symptom.** With `propagateAllChildVariables="false"` and no output mapping, the output collection had only nulls, and a completion condition never saw the result.

**Cause.** The called process's variables were read only if they propagated or a mapping selected from them. The reference interpreter had the same rule.

**Fix.** The variables that the output element and the completion condition name become local to the loop's instance, in sequential loops too. Copying all of them would load
large values that nothing reads, and could exceed the limit on passed variables.

The first version took every such variable of the called process. But that process also has a copy of each of the caller's, so a completion condition `=isCancelled` then read a stale `false`, where it
had read the caller's present value. The call now stores a digest of each such value that it passes, and only a changed one is a result. Preferring the caller's variable whenever it exists needs no state,
but fails for a flag that the caller initializes and the called process sets.

**Tests.** `LoopResultTest.callThatPropagatesNothingStillCollectsItsResultsAndEndsItsLoop`, and `RandomModelTest` with the corrected reference.
