# A deployment during a resize was acknowledged before its waiting start messages ran

**Found by** an independent test of the first 0.5.0 build. 0.4.0 has it too.

**Symptom.** 5,000 start messages waited in one slot. While it moved, one deployment restored their event, and the next removed it. 763 to 1,120 instances started. The other messages waited again.

**Cause.** The source drops its scan when it releases the slot, and reports the deployment. The target has already reported it, and then holds back no installation for the scan of an acquired slot.

**Options.**

| Option, none measured | Outcome |
| --- | --- |
| Hold each installation for the scan of each acquired slot | Covers neither the acknowledgement nor two installations while the slot has no owner |
| Install nothing in the two partitions of a move | A deployment waits for the whole copy, which takes minutes for a large slot |
| Cancel the moves for each deployment | Frequent deployments stop the resize |
| **Move slots only between equal, effective sequences** | Chosen |

**Fix.** The source releases slots only while its start events are up to date and the target has the same deployments. From then on, or from when only the target's deployments are missing, it installs none until the move is recorded.
The target installs only what the metadata shows for the source. So exactly one owner applies each deployment to the slot, before both report it.
That also ends the late firing of a replaced version's start timer. It needs no new field.

**Cost.** During a move, a deployment takes one more report and installation, and can wait for the release. A move waits for the source's scan of waiting start messages.

**Limits.** A leader of 0.4.0 is not held.

Nor is a partition with a pending reclamation, which was first listed as a second limit. By a second reading it is none: a reclamation is ordered only if no move has existed since its scan began, so it precedes each move in the metadata.
The source begins no copy before it has installed it, so it still owns the slots for each deployment up to that one, and the later ones are held as usual.

**Test.** `DeploymentInstallerTest.slotsLeaveOnlyOnceTheirStartEventsAreUpdatedAndTheTargetFollowsTheSource` and `neitherPartitionInstallsADeploymentWhileTheSlotsHaveNoOwner`.
