# An instance with thousands of user tasks, incidents or waits could not migrate

- **Found by** an independent test of 0.4.0.
- **Symptom.** Each call ended with 504.
- **Cause.** Each element's record missed alone, and each miss ran the migration again. Each read also searched all records that the migration had written.
- **Fix.** The search prefetches first children, and the repair the incidents, tasks, subscriptions and cold variables of all its elements. A migration reads its records before it writes one. 3,000 user tasks take 0.6 s.
- **Cost.** None.
- **Test.** `RepairLimitTest.largeRepairReadsInFewRounds`.
