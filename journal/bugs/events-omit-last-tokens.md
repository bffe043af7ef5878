# The events omitted an instance's last token deltas

- **Found by** a test that summed the `tokens` of `tierflow export`: a completed instance kept a token at its last task.
- **Cause.** `PendingEvents` dropped the deltas of an ended instance, because the index deletes its tokens at the end. Only the schema said so, and every test's consumer did the same.
- **Fix.** The deltas follow the end. `EventRecordingTest` sums them for random models without a reset at the end.

## During a snapshot

- **Cause.** A snapshot resets the sums of one process at a time, but its first transaction stopped counting the unvisited elements of the whole root instance. A called process that ended
  before the walk reached it kept its old sums. One that had ended but still had elements got them added again, without a reset.
- **Fix.** An element counts while it has the mark of its own process, and a new element inherits its parent's. A process that has ended is not visited.
- **Test.** `EventRecordingTest.tokensOfAnInstanceThatEndsDuringItsSnapshotReachZero`. The random models had missed it, because they cancelled only after the snapshot.
