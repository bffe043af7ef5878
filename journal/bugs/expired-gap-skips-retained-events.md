# A gap after an expiry skipped all retained events

- **Found by:** an independent test of 0.4.0.
- **How it showed:** An index that returned to a former node lacked every instance that had ended in the last hour. An export that exceeded the size limit by one segment lost the other five.
- **Cause:** The gap ended at the newest checkpoint, so that its snapshots would follow all that the consumer had.
- **Fix:** It ends at the oldest retained event, and the index [applies all after it again](../event-gaps.md).
- **Cost:** Events that the consumer had read beyond that point are repeated. Feature level 5.
- **Test:** `HistoryRulesTest.expiredCursorContinuesAtTheOldestRetainedEvent`, `IndexRecoveryContract.repairsAGapFromSnapshotsThatItHadReadBefore`.
