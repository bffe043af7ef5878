# An altered entry of a secondary index was never noticed

**Found by** the author of the rows' checksums, as their limit.

**Cause.** The background check read only rows, and only 64 of each table per write.

**Fix.** It also looks up each row in each secondary index, and recreates one that lacks it, which loses no history. It continues for 2% of the time since the last write.

**Open.** Until the check reaches an altered row or entry, a filter can miss it. Only checksums of pages would prevent that: see [the options](../index-checksums.md).

**Test.** `SqliteIndexTest.alteredEntryOfASecondaryIndexIsRepairedWithoutALossOfRows`.
