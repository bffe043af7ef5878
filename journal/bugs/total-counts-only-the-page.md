# `totalItems` of open incidents and user tasks was the size of the page

**Found by** an independent test of 0.4.0.

**Symptom.** 150 open tasks gave 100, or 1 with that limit.

**Cause.** No partition has the number.

**Fix.** After a page that is not the whole list, the gateway lists up to 10,000 keys. Beyond that, or if it fails within 2 s, `hasMoreTotalItems` marks a lower bound, as in Camunda. The index's count would be older than the page, and absent without an index.

**Cost.** Each such page also reads up to 10,000 records in the partitions. From feature level 5 only their keys are sent.

**Test.** `RecordSearchTest.readsOffsetsAndCountsInTheEngine` and `reportsThatALargeCountIsALowerBound`.
