# Commits stop when two of three replicas are faulty

**Found by** the project's own simulator and by reading the code; stated in [disk damage](../disk-damage.md#limits) and [demotion](../demotion.md#what-a-stress-run-found). Both cases are now reproduced. Neither is fixed.

| Case | Why it stays | Remedy |
| --- | --- | --- |
| The leader's and a follower's stores are damaged, and the third node is down. Commits stop when the follower has 16,384 unapplied entries | The follower could apply them, as the leader does. The log would then be trimmed beyond the only intact store, which could be brought up to date only by a snapshot of a damaged one. The stop bounds the log that the repair needs | Start the third node. It takes over and replaces both stores |
| C is demoted, and B's disk stalls while B still responds. C's return changes nothing | Each commit needs B's disk, including the one that promotes C. To A and C this is the [loss of B](restarts-beside-a-failed-voter.md#not-removable), since B can store no consent | Stop B, and run `continue-without` |

**Attempt for two damaged stores.** The leader ignored the follower's backlog, in a simulated group whose logs keep 25,000 entries. After 10 minutes of load, the intact node returned.

| Backlog | Acknowledged writes | 60 s after the return |
| --- | --- | --- |
| Limited | 16,444 | All three stores are intact and complete |
| Ignored | 56,347 | The intact store ends at entry 23,135, and both others are unreadable |

So those commits lose acknowledged data. Any limit below the log's would only delay the stop, and the log is shared, so a group cannot know how much of it will remain.

**Why a stalled voter cannot consent from memory.** B could acknowledge C's promotion without storing it, since B needs admission after any restart. A and C then commit, while B's disk still has the voters A and B.
If A is lost while C is down, `status` proposes `confirm-disk` and `continue-without` for B. Both statements are true, and they lose those commits. This was reasoned, and not built.

**Test.** `DamagedReplicaTest.twoDamagedReplicasKeepCommitting` and `RecoveryCommandTest.demotedReplicaTakesOverFromAVoterWithAStalledDisk` are expected to fail.
`intactReplicaThatReturnsRepairsTwoDamagedOnes` and `continueWithoutEndsTheOutageOnceTheStalledVoterIsStopped` show the remedies.
