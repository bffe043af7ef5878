# Deleted large records among many small ones started no compaction

**Found by** a developer of an earlier release, who left an expected failure.

**Symptom.** Instances with large variables ended on a node that was then idle, and their space stayed used.

**Cause.** The estimate of the deleted bytes gave each deleted record the mean size of all records.

**Fix.** Each write buffer keeps a uniform sample of 64 deleted keys. Its flush looks them up in the tables, and so does the check of the garbage once the buffer's deletions have stopped.
Records of at least a block count with their size. The larger of the two estimates applies, so a load of small records compacts as before.
RocksDB's approximate sizes would need no data block, but would load each table's index into its small cache.

**Cost.** A random number per deletion, and up to 64 lookups per flush.

**Remains.** The estimate is lost at a restart. A sample can miss large records that are under about one in a hundred of a buffer's deletions, and a store that RocksDB reads has none.

**Test.** `StoreCompactorTest.deletionOfLargeRecordsAmongManySmallOnesStartsACompaction`.
