# The index kept a variable that a migration had removed

**Found by** an independent test of the migration of loops. No release has it.

**Cause.** A migration to another output element removes the items' local `null` for the old one, and no event reported a removal.

**Fix.** From level 5 a variable's event can have `is_removed`, and the index deletes its row. A consumer that ignores the field sees the same `null` again. Below that level the row stays.

**Tests.** `MigrationTest.removalOfAnOutputVariableIsAnEventFromLevel5`, `IndexRecoveryContract.deletesARemovedVariable`.
