# A partition stops until a snapshot has arrived (open)

**Found by** the first run of [peak season](../where-the-time-goes.md#peak-season) on six machines.

**Symptom.** A zone failed while a survivor was still receiving a snapshot of 6 GB. That partition stopped for 103 s, until the zone returned. No answer was wrong.

**Cause.** The receiver is a voter, but its log ends before the leader's begins, so it can acknowledge nothing. Commits wait for the whole snapshot.
The new leader had started that again, but the rest of the old transfer would have stopped the partition too.

**A fix that lost data.** `5b4e718f1` let the receiver give up its store and log new entries at once. In seed 34 of `RepairSimulationTest` with `RESIZE,HANDOFF_FAILURE`, both followers did so in turn, and the leader's machine was then lost with the only store.
Seeds 2666, 2702 and 5412 stopped for good. It was reverted before any release. [Catching up](../catch-up.md#commits-during-a-snapshot) has the options and the flaw in the argument.

**Detection.** Those seeds needed two skips and a lost machine. `IntactStoreInvariant` now fails at the first step: a replica acknowledges an entry without a store, although its disk has had no fault.
With that commit applied again, 6 of the first 60 seeds of `ShortLogSimulationTest` violate it, one of them among the 16 of each build. No second fix was tried, since a sound one needs a log with a gap.

**Test.** `CatchUpTest.groupCommitsDuringASnapshotAfterItLosesAnotherVoter` is expected to fail. `followersThatFallBehindInTurnSurviveTheLossOfTheLeader` shows the loss with the reverted fix.
