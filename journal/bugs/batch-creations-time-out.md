# Concurrent creations of batches timed out

**Found by** a run of all limits of repairs at once, on 64 partitions and three cores.

**Symptom.** Of 320 creations, 11 got 504, and most others 503 after 10 s.

**Cause.** A creation asked the partitions for their key bounds one after another, so it waited in 64 queues in turn.

**Fix.** It asks all partitions of the slot map at once, and repeats that for slots that have moved.

The batches then delayed single repairs beyond their timeout. A filter on a variable read each element's local variables in a round of its own, while it held the memory that repairs wait for.
It now prefetches them, as a migration does.

**Tests.** `BatchCallsTest`, `RepairLimitTest.batchFilterReadsLocalVariablesInFewRounds`.
