# A snapshot left a partial output collection in the index

**Found by** an independent test of 0.4.0.

**Symptom.** `[1,null,null]` stayed beside `[1,2,3]`.

**Cause.** A snapshot had the collection of a loop's body, whose updates have no events.

**Fix.** `EventRecorder.isRecordedVariable` excludes it from snapshots and from a batch's filter. An event for each item would read the whole collection each time.

**Cost.** Rows that 0.4.0 wrote stay until retention deletes their loop.

**Test.** `SnapshotEquivalenceTest.snapshotEqualsTheEventsAfterRandomJobCommands`.
