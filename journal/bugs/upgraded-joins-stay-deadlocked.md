# Joins that an earlier release deadlocked could not be continued

**Found by** an independent tester of upgrades: `scripts/operator/upgraded-joins-stay-deadlocked.py`.

**Symptom.** Under 0.1.0 or 0.2.0, two inclusive joins waited for each other. After the upgrade, new instances ended, but that one stayed active, and only a cancellation changed it.

**Cause.** A scope evaluates [its joins](inclusive-join.md) when one of its elements ends. A deadlocked scope has none left.

**Fix.** Setting variables evaluates the joins of that element and its enclosing scopes. In a state that the present rule wrote, that finds nothing to do.

**Not built.** Continuing such instances without a command. No index names them, so each partition would have to read all its instances once, and store its progress across leader changes and slot moves.
That would be the cost of every upgrade, for instances that were stuck before it.

**Cost.** One more step for an update of a scope in which tokens wait.

**Test.** `InclusiveJoinTest.variableUpdateEndsAStoredDeadlock`.
