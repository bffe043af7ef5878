# Commits stop when two of three replicas are faulty

**Found by** the project's own simulator and by reading the code; stated in [disk damage](../disk-damage.md#limits) and [demotion](../demotion.md#what-a-stress-run-found). Both cases are now reproduced. Neither is fixed.

| Case | Why it stays | Remedy |
| --- | --- | --- |
| The leader's and a follower's stores are damaged, and the third node is down. Commits stop when the follower has 16,384 unapplied entries | The follower could apply them, as the leader does. The log would then be trimmed beyond the only intact store, which could be brought up to date only by a snapshot of a damaged one. The stop bounds the log that the repair needs | Start the third node. It takes over and replaces both stores |
| C is demoted, and B's disk stalls while B still responds. C's return changes nothing | Each commit needs B's disk, including the one that promotes C. To A and C this is the [loss of B](restarts-beside-a-failed-voter.md#not-removable), since B can store no consent | Stop B, and run `continue-without` |

**Test.** `DamagedReplicaTest.twoDamagedReplicasKeepCommitting` and `RecoveryCommandTest.demotedReplicaTakesOverFromAVoterWithAStalledDisk` are expected to fail.
`intactReplicaThatReturnsRepairsTwoDamagedOnes` and `continueWithoutEndsTheOutageOnceTheStalledVoterIsStopped` show the remedies.
