# A migration erased a failed job's error from the index

**Found by** an independent test of 0.4.0.

**Symptom.** A job in its backoff had no `errorMessage` and no `hasFailedWithRetriesLeft`. A snapshot lacked the message too.

**Cause.** The engine did not store the error, and each event overwrote the row.

**Fix.** From feature level 5 a job stores its last change, which migrations and snapshots repeat. The index keeps a `FAILED` row in a migration, which also covers older jobs.

**Cost.** From the level `elements` on, a failed job's record has its message, of up to 10,000 characters.

**Test.** `SnapshotEquivalenceTest.snapshotEqualsTheEventsAfterRandomJobCommands`, and `IndexContract`.
