# An instance with thousands of user tasks, incidents or waits could not migrate

- **Found by** an independent test of 0.4.0.
- **Symptom.** Each call ended with 504.
- **Cause.** Each element's record missed alone, and each miss ran the migration again. Each read also searched all records that the migration had written.
- **Fix.** The search prefetches first children, and the repair the incidents, tasks, subscriptions and cold variables of all its elements. A migration reads its records before it writes one. 3,000 user tasks take 0.6 s, and 9,990 after a restart 1.2 s. Elements that were created apart, as by 4,000 messages, still timed out: no prefetch finds the next sibling. So the 64 reads of an attempt on the loop no longer include the records that earlier attempts have loaded, and the search prefetches only among close keys.
- **Cost.** None.
- **Test.** `RepairLimitTest.largeRepairReadsInFewRounds`, `CachedReadTest.eachAttemptReadsFurtherCachedRecordsOnTheLoop`.
