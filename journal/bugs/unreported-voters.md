# The control group and Raft disagreed on a group's voters

**Found by** an independent model tester of Raft. The step with two voters was known from [reading the code](../placement.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `node remove --wait` printed "Done" for a partition's only voter | The group had promoted the node, but not reported it. A new target dropped the node, and the record forgot it | The record keeps the replicas of superseded targets until the group reports the newest epoch. `Groups.streamPossibleVoters` is the one definition of who may vote |
| With one replica, one start with an empty directory blocked rebalancing for good | The returning disk got a new identity, which cannot exist beside its old replica | `ReplicaPlanner.selectIdentity` reuses whichever possible voter the disk has, unless the group has removed it. That also repairs a cluster that is already blocked |
| A change passed through two voters if it returned to the node of an unreported voter | The same second identity | The same rule |
| A dead node was never replaced, and could not be removed, after a second replica was wiped or excluded | The planner counted recorded replicas, and knew nothing of demotion and resumption. It also waited for a change that could not end before the dead node had left | A reporting leader proves a quorum. A replica on a dead node is replaced during another change too |
| A wiped voter awaited a demoted, dead node | The configuration that is derived from the record lists no demotion, and compared as equal to the real one | It precedes the real one, which is unique because a committed joint configuration determines it |

A leader that has resigned no longer counts as one, so a resize replaces an empty partition whose leader has lost its quorum.

Copying the voters into the record was rejected: it would again be a copy that lags, with one control commit for each demotion.

**Cost.** The removal of a dead node waits while a group may need it. A resumed replica is still replaced by a step that removes it first,
because its node holds one replica of a group.

**Test.** `VoterSetTest`, `ReplicaRestorationTest.changeThatReturnsToTheNodeOfAnUnreportedVoterKeepsItsIdentity`.
