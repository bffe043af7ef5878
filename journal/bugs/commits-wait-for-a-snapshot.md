# A partition stopped until a snapshot had arrived

**Found by** the first run of [peak season](../where-the-time-goes.md#peak-season) on six machines.

**Symptom.** A zone failed while a survivor was still receiving a snapshot of 6 GB. That partition stopped for 103 s, until the zone returned.

**Cause.** The receiver was a voter, but its log ended before the leader's began, so it could acknowledge nothing. Commits waited for the whole snapshot.
The new leader had started that again, at an eighth of the rate. I first took the new start for the cause, but the rest of the old transfer would have stopped the partition too.

**Fix.** Once commits have waited for such a voter for an election timeout, it gives up its outdated store and continues its log at the leader's commit index.
It is then a replica with a damaged store, which acknowledges entries while its snapshot arrives. [Catching up](../catch-up.md#commits-during-a-snapshot) has the options.

**Test.** `CatchUpTest.groupCommitsDuringASnapshotAfterItLosesAnotherVoter`, and the two tests that follow it.
