# A search got 200 despite a gap or too low a level

**Found by** an independent test of 0.4.0, which documents it.

**Cause.** The index did not know the times of a gap, and refused for a level only if no instance had it.

**Fix and limits.** See [partial searches](../partial-searches.md).

An independent test of the first fix showed three more cases:

- An instance that ended in a gap is deleted with its earlier items. For other entities than instances, a gap therefore begins at time 0.
- A running item can fail a filter on what a snapshot lacks. Such a search now has `hasMoreTotalItems`.
- The option itself moved a search from the engine to the index (`RecordSearchTest.optionForPartialResultsKeepsASearchInTheEngine`).

**Tests.** `IndexRecoveryContract.refusesOrMarksTheSearchesThatAGapAffects` and `datesAGapOfThePreviousRelease`, `SqliteIndexTest.mergeFillsAGapThatTheSourceHasRead`, `SearchRefusalTest.refusesOrNamesWhatALowerLevelOmits`.
`IncompleteIndexTest.indexThatReplacesALostOneCountsTheEndedInstances` is still expected to fail.
