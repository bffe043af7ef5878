# A search got 200 despite a gap or too low a level

**Found by** an independent test of 0.4.0, which documents it.

**Cause.** The index did not know the times of a gap, and refused for a level only if no instance had it.

**Fix and limits.** See [partial searches](../partial-searches.md).

**Tests.** `IndexRecoveryContract.refusesOrMarksTheSearchesThatAGapAffects` and `datesAGapOfThePreviousRelease`, `SqliteIndexTest.mergeFillsAGapThatTheSourceHasRead`, `SearchRefusalTest.refusesOrNamesWhatALowerLevelOmits`.
`IncompleteIndexTest.indexThatReplacesALostOneCountsTheEndedInstances` is still expected to fail.
