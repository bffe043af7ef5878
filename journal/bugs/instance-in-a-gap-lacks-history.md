# An instance that ran during a gap lacks part of its history

**Open.** Found by an independent test of 0.4.0. The instance has `isHistoryCut`.

| It lacks | Why | Outcome |
| --- | --- | --- |
| Its changes in the gap | A gap means that every copy of those events is deleted, and the engine keeps no ended element | No fix is possible. Keeping them longer is the events' retention |
| The start times of its open elements and jobs, which are null | The engine does not store them, so a snapshot cannot repeat them. A key has a counter, and no time | Not built: it needs a stored time in every element, and cannot help the existing ones |
| After a migration before its snapshot, its earlier ended rows | They name a definition that no remaining event describes | Not built: the index would have to read definitions from the cluster, also in an export to PostgreSQL |

The searches and [statistics](statistics-hide-missing-elements.md) that this affects have `hasMoreTotalItems`.

**Test.** `IncompleteIndexTest.elementFromASnapshotHasItsStartDate` is expected to fail.
