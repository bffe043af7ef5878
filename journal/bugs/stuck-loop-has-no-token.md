# An instance that was stuck at a loop was at no element

**Found by** an independent test of 0.4.0.

**Symptom.** With an incident at the input collection, a search by the active element omitted the instance, and a batch selected it.

**Cause.** Only the inner instances of a loop had tokens.

**Fix.** `LoopTokens`: from feature level 5, a body without inner instances has one. The body stores that, because deriving it would remove a token that a body of 0.4.0 never got. Adding incidents to the search instead would have lost the counts from the tables of totals.

**Cost.** A set of bodies in each transaction that changes a loop. A loop that was stuck before level 5 gets its token with its next snapshot.

**Test.** `SnapshotEquivalenceTest.loopWithoutInnerInstancesHasAToken` and `loopThatPrecedesLevel5RemovesNoToken`.
