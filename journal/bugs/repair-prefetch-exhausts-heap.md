# The prefetch of a repair exhausted the heap

- **Found by** an independent test of the fixes.
- **Symptom.** A migration of 2,500 user tasks with 500 KB of small local variables each ended the leader, and as a batch each following one.
- **Cause.** The prefetch that keeps a large repair within few rounds of reads named every element's cold variables, which that migration did not read. No limit and no reservation covers a prefetch. User task records and the first children of all scopes can be as large.
- **Fix.** A repair measures the records on another thread, reserves their bytes, and prefetches only as many as the read limit of 64 MiB allows. It names cold variables only where the target reads a new variable or the element has a result.
  Dropping them from the prefetch altogether would have cost such a migration one attempt per element, and left the other kinds unbounded.
- **Cost.** With more than 16 such records, each is read twice, and the repair takes one more attempt for them and one per level of scopes.
- **Test.** `RepairLimitTest.localVariablesArePrefetchedOnlyWithinReservedMemory`.
