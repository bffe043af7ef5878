# The new merge ignored the rate limit

**Found** by the first run of three nodes with 5 million instances, 40 minutes after [the merge](../table-merge.md) had landed. No release had it.

**Symptom.** Every 100 s, all 48 stores compacted at once and saturated the shared disk at 800 MB/s. Publications then took up to 15 s, most of the load was refused, and there were 482 elections in 8 minutes. No answer was wrong.

**Cause.** The merge asked RocksDB's rate limiter for its bytes. The Java method `RateLimiter.request` returns at once: 100 calls that should take a second took 0.05 ms. I had not checked that, and a single node had enough disk bandwidth to hide it.
My first guess was that the pacer's gain synchronizes the groups, but a model of it had no such cycle, and stores gain too few runs in 100 s.

**Fix.** `MergeLimiter` paces the merges, at the same rate.

**Test.** `CompactionJobTest.mergeIsNoFasterThanTheRateLimit`.
