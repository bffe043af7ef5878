# Large stores lost their direct reads

**Found** in the profiles of 48 machines with 200 million instances. It cost time, and never a right answer.

**Symptom.** The read pool spent 69% of its samples in `RocksDB.get`, although the filters and indexes took 263 of their 448 MiB. Every 5 s, the cache thread loaded
nearly all indexes of each store and freed them again. Half of the loop's reads counted as misses of the page cache, but had never asked it.

**Cause.** RocksDB's Java binding enables a hint: an index block whose keys are evenly distributed gets bit 29 in its restart count. The reader took each of the four highest bits for
another layout, and one such file leaves its whole store to RocksDB. The hint depends on the keys, and no file of the tests or of a run with 5 million instances had it. The refusal was logged
only at the debug level. That this bit was the cause on those machines is an inference: their files were not kept. The budget and the descriptor limit were the first guesses.

**Fix.** The reader ignores that bit, and logs a store's first refusal. [Merged tables](../table-merge.md) never have it.

**Test.** `TableReaderTest.findsEachKeyInAnIndexWithTheMarkOfUniformKeys`.
