# `TableMetadataCacheTest` failed now and then

- **Found by** a full build.
- **Symptom.** A follower's first reads seemed to load 130 filter or index blocks, in at least 5 of 70 repetitions on a busy machine.
- **Cause.** The test reads RocksDB's global counters. A background compaction that ends during the measurement adds its own misses.
- **Fix.** The test's volume reports no free space, so no compaction starts. Its data, reads and assertions are unchanged.
- **Wrong guess.** That the clock cache had evicted those blocks.
