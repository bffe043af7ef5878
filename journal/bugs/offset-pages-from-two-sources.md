# Pages by offset repeated and omitted user tasks

**Found by** an independent test of 0.4.0.

**Symptom.** Of 10 open tasks, the second page had the 5 of the first.

**Cause.** Any request that the engine's parser refused went to the index, so `page.from` 0 and 5 had different sources, items and orders.

**Fix.** The filter and the sort choose the source. `OpenRecordSearch` skips up to 10,000 keys in the engine, and any other page is refused.

**Cost.** An offset reads the keys before it.

**Test.** `RecordSearchTest.readsOffsetsAndCountsInTheEngine`, and `FilterEquivalenceTest`.
