# Two voters with unreadable stores never promoted the intact replica

**Found by** an independent tester of the operator's procedures.

**Symptom.** One of three nodes is down and demoted, and reads fail on both other stores. The third node returns and applies every entry, but the partition stays stopped. No data is lost.

**Cause.** A leader with an unreadable store starts no session, and a leader without a session changed the configuration only as the [sole voter](unreadable-leader.md). No voter accepted the leadership.

**Fix.** Any leader with an unreadable store promotes a demoted replica, and hands over to it. The preconditions are those of any other promotion: a commit in the leader's term, a committed configuration,
no transfer in progress, and a quorum of the new voters that has caught up. The successor completes the joint configuration.

**Rejected by reasoning.** Testing only the store's health: with two demoted replicas, the second promotion could start from the joint configuration of the first.

**Cost.** None in formats or messages.

**Limits.** The log must still reach the demoted replica.

**A later fix.** Such a leader completed no joint configuration, so the group stayed stopped if both reads failed in the middle of the demotion. Completing one needs only the log, so it now does,
which also replaces the exception for a sole voter. It still completes none that removes a member: that member may have the only intact store, and the control group would delete it.

Two waits remain on purpose, both with the third replica down. Two damaged stores stop committing when the backlog is full, and so does a repair that outlasts the log. Applying and trimming instead would drop the
entries that the intact replica needs, and no intact store could then send it a snapshot. That is reasoning; it was not tried.

**Test.** `DamagedReplicaTest.twoVotersWithUnreadableStoresPromoteTheReplicaThatRepairsThem`, `intactReplicaRepairsVotersWhoseReadsFailDuringItsDemotion` and
`leaderWithAnUnreadableStoreDoesNotRemoveTheOnlyIntactReplica`; `scripts/operator/demoted-replica-repairs-no-voter.py`.
