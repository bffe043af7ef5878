# Two voters with unreadable stores never promoted the intact replica

**Found by** an independent tester of the operator's procedures.

**Symptom.** One of three nodes is down and demoted, and reads fail on both other stores. The third node returns and applies every entry, but the partition stays stopped. No data is lost.

**Cause.** A leader with an unreadable store starts no session, and a leader without a session changed the configuration only as the [sole voter](unreadable-leader.md). No voter accepted the leadership.

**Fix.** Any leader with an unreadable store promotes a demoted replica, and hands over to it. The preconditions are those of any other promotion: a commit in the leader's term, a committed configuration,
no transfer in progress, and a quorum of the new voters that has caught up. The successor completes the joint configuration.

**Rejected by reasoning.** Testing only the store's health: with two demoted replicas, the second promotion could start from the joint configuration of the first.

**Cost.** None in formats or messages.

**Limits.** The log must still reach the demoted replica. A leader with an unreadable store completes no joint configuration, so the group still waits if both reads fail in the middle of the demotion.
`DamagedReplicaTest.intactReplicaRepairsVotersWhoseReadsFailDuringItsDemotion` is the expected failure. A fix changes the rules of membership, and was not tried.

**Test.** `DamagedReplicaTest.twoVotersWithUnreadableStoresPromoteTheReplicaThatRepairsThem`; `scripts/operator/demoted-replica-repairs-no-voter.py`.
