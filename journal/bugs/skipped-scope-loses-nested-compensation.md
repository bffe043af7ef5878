# A skipped sub-process lost the completions of its running inner scopes

**Found by** an independent test of the fix that compensates within a skipped sub-process.

**Cause.** A scope passes its completions to its parent when it ends, and a skip did that only for the selected element.

**Fix.** It does so for all live descendants, the innermost first, and once for each.

**Cost.** In a model with compensation, a skip reads the elements within its element, so the limit of 10,000 applies to those.

**Test.** `ModificationTest.skippedScopeKeepsTheCompletionsOfItsRunningScopes`.
