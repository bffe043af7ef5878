# The index skipped the first events after a restore

- **Found by** a warning in the log of a timed restore: the index had an `EXPIRED` gap 4 s after the restore's end, although nothing had expired.
- **Cause.** The index had begun to read the empty cluster before the restore. Its cursor was valid but preceded the restart of the events, which counted as an expiry.
  Such a gap ends at the newest checkpoint, so the instances that ended in the first seconds after the restore were missing, though their events were retained.
- **Fix.** A cursor from before a cluster's restore is not part of its history. The control leader derives the cause from the cursor, and a `RESTORED` gap ends at the restore.
- **Test.** `HistoryRulesTest.streamThatBeganBeforeARestoreMissesNoEventAfterIt`.
