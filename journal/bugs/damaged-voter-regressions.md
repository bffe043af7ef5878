# A damaged replica that takes part in its group could stop its node

**Found by** an independent model tester of consensus, after [damaged voters](damaged-voter-of-two.md) began to campaign and to receive entries.
The scripts are `scripts/core/damaged-stores-exhaust-heap.py`, `damaged-survivor-excludes-intact-voter.py` and `repaired-replica-receives-old-entries.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A node with 64 damaged stores exited with `OutOfMemoryError` | Each damaged follower cached its backlog of 32 MiB | It evicts its committed entries at each tick. They still count toward the backlog's limit, which bounds the log on disk |
| After `continue-without`, the survivor exited and did not start again | A replica with an unreadable store made itself the only voter | Such a replica campaigns with its unchanged configuration, and `status` does not propose the command for its group |
| A repaired replica lagged for 36 s | The leader replayed, at the paced rate, entries that the snapshot contained | `nextIndex` stays above `matchIndex` |

**Rejected.** A check when the command arrives misses damage between the command and the election.
A check for any damage would end the only recovery of a readable store whose partner is lost: the demoted replica catches up from the log, and then repairs it.

**Cost.** A repaired replica reads the entries after its snapshot from disk. A group whose survivor is unreadable has no recovery without the other voter; `DamagedReplicaTest.demotedReplicaRepairsAnUnreadableSurvivor` is expected to fail.

A survivor whose store was damaged but readable [could still exit](unreadable-leader.md).

**Test.** `DamagedReplicaTest.damagedFollowerKeepsABoundedBacklogOnDiskOnly`, `survivorWithAnUnreadableStoreDoesNotBecomeTheOnlyVoter` and `repairedFollowerReceivesNoEntryThatItsSnapshotContains`;
`RecoveryCommandTest.statusProposesNoExclusionToASurvivorWithAnUnreadableStore`.
