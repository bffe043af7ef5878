# A returning node with many replicas ran out of heap

**Found by** an independent test of 0.4.0.

**Symptom.** With 64 partitions and a heap of 512 MiB, the node exited with `OutOfMemoryError` while it replayed 1,100 MiB.

**Cause.** Each follower could hold 32 MiB of unapplied entries and a window of 4 MiB. Nothing bounded the sum.

**Fix.** [One budget per node](../replica-memory.md), which also covers the cache of applied entries, the reads of a restart, and snapshot chunks.

**Cost.** A few field reads per Raft input. With many replicas, a peer that lags is served from the log on disk sooner.

**Test.** `ReplicaMemoryTest`.
