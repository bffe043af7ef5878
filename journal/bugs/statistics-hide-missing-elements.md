# The statistics of elements did not show what a gap or a level had omitted

**Found by** the author of [partial searches](../partial-searches.md), as a limit of that change.

**Symptom.** The counts of completed elements were too low with 200, also for a filter on completed instances, whose search got 400.

**Cause.** The statistics did not call the checks of a search.

**Fix.** They do: 400 if the filter allows only ended instances, and `page.hasMoreTotalItems` otherwise. The counts of active elements are exact, so those stay available.

**Cost.** At the default level, statistics of ended instances get 400 instead of no items.

**Tests.** `IndexRecoveryContract.refusesOrMarksTheCountsOfEndedElementsAfterAGap`, `SearchRefusalTest.refusesOrMarksTheCountsOfEndedElementsBesideALowerLevel`.
