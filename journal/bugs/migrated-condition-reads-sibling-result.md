# A corrected completion condition read a sibling's result

**Found by** the author of the fix that allowed such a migration. 0.4.0 has it too.

**Cause.** An item of a parallel loop keeps a local copy only of the result variables that its own model reads. The others are merged, and the next item replaces them.

**Fix.** From level 5, an item of a loop with a completion condition records its result, up to 4 KiB. That is stored only if the item then waits. A migration makes the newly read variables local.
Without the record it is refused if another item has had a result. Refusing always was rejected: correcting a misspelled process variable is the usual case.

**Cost.** A copy of each such result.

**Test.** `MigratedCompletionConditionTest`.
