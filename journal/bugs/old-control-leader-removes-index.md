# During an upgrade, `node remove` dropped the index's history

**Found by** an independent test of the upgrade from 0.4.0.

**Cause.** Only the control leader refused the move, and it still ran 0.4.0.

**Fix.** The node that receives the command applies the same rule to its metadata. A node of 0.4.0 still accepts it.

**Test.** `HistoryRulesTest.receivingNodeRefusesAMoveThatWouldDropTheIndex`.
