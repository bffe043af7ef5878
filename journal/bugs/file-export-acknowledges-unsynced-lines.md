# An export to a file acknowledged lines that were not on disk

- **Found by:** an independent test of 0.4.0.
- **How it showed:** After a power loss the file lacked 50 of 50 instances, without a gap.
- **Cause:** `JsonLinesSink` only flushed to the page cache before the cursor was acknowledged. The state file was never synced either.
- **Fix:** A regular file is synced with each new cursor and each gap. The state file is synced with each change, and zeros at its end are ignored.
- **Cost:** One sync of the output every 5 s, and one of the state file per batch.
- **Test:** `JsonLinesSinkTest.syncsTheLinesOfACursorBeforeItIsAcknowledged`, `TrackedSinkTest.ignoresTheZerosThatAPowerLossLeaves`.
