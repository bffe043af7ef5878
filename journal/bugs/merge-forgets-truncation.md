# A merge of the index forgot that history was deleted

**Found by** an independent test of searches, which followed a lead of an earlier one.

**Symptom.** An index had deleted 20 instances by its retention. After a failover and the merge of its file, a search counted 0 of them as exact, without `truncatedUntil`.

**Cause.** The merge marked the new index's gap as filled, and copied the source's gaps, but not its truncation time.

**Fix.** It raises that time too. The three writers of it now share one method.

**Test.** `SqliteIndexTest.mergeFillsAGapThatTheSourceHasRead`.
