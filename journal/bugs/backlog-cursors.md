# A backlog of many job types exhausted the leader's heap

**Found by** an independent model tester of stress and limits.

**Symptom.** With 400 types that each had jobs in 7,500 slots, the node ran out of memory when the workers connected.

**Cause.** Each type kept one cursor per slot. Its window of 1,024 entries was bounded per type and partition, but not in total either.

**Fix.** A partition has a budget of 8 entries and 8 cursors per slot, at least 4,096, which the types with a backlog share; each keeps at least 8. A slot that has not been read,
or whose cursor was evicted, is one bit. The evicted slots share one lower bound of their age, and are read again when the merge reaches it, so the order stays exact.
An array of one age per slot was rejected: 2,000 types would need 256 MB.

**Cost.** None up to 8 types with a backlog. Beyond that, a job costs about one range scan per 8 such types.

**Test.** `BacklogBudgetTest`.
