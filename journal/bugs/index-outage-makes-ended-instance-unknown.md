# Ended instances got 404 while the index did not know

- **Found by:** an independent test of 0.4.0.
- **How it showed:** With the index's node down, ended instances and user tasks got 404. So did the called instances of a large cancelled one, for a second, and every instance just after its end with PostgreSQL.
- **Cause:** The gateway turned each failure of the index into 404. The index did the same with a row that was still open, although the engine records the ends in a large tree over many transactions.
- **Fix:** A lookup by key waits until the index has the end, or all events that preceded the call. Otherwise it gets 503.
- **Cost:** Such a call can wait 8 s instead of 2 s. With PostgreSQL, an unknown key waits for the next checkpoint.
- **Test:** `IndexSearchesTest.deniesAKeyOnlyWithAllEventsOfItsSlot`, `waitsForAnEndThatTheEngineRecordsLater`, `IndexRecoveryTest.endedInstanceIsUnavailableWhileTheIndexIsDown`
