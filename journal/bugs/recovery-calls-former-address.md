# `continue-without` and `confirm-disk` called a moved node at its former address

**Found by** an independent model tester of the operator's tools: `scripts/operator/recovery-calls-former-address.py`.

**Symptom.** A second node failed while the first was being moved. Both commands that `status` named failed with "Connection refused", so the outage continued.

**Cause.** The commands took the gRPC address from the metadata, which records a change only with the control quorum that they are meant to restore.
An earlier fix had covered only a cluster of one node.

**Fix.** Each node reports its address in its status, and the commands prefer that.

**Regression.** The first version dropped the special case for one node, which could then no longer be confirmed through a forwarded port. An independent model tester of the fix found that:
`scripts/core/confirm-disk-ignores-forwarded-address.py`. The case is back, with `AdminClientTest.confirmsTheDiskOfTheOnlyMemberThroughAForwardedPort`.

**Cost.** One field in a node's status.

**Test.** `SoleVoterTest.recoveryCommandsReachANodeAtItsUnrecordedAddress`.
