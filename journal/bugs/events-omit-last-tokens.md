# The events omitted an instance's last token deltas

- **Found by** a test that summed the `tokens` of `tierflow export`: a completed instance kept a token at its last task.
- **Cause.** `PendingEvents` dropped the deltas of an ended instance, because the index deletes its tokens at the end. Only the schema said so, and every test's consumer did the same.
- **Fix.** The deltas follow the end. `EventRecordingTest` sums them for random models without a reset at the end.
- **Remaining.** Elements that a running snapshot has not counted yet have no delta. `docs/events.md` says so.
