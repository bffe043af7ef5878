# `confirm-disk` accepted a wiped node that had not caught up

- **Found by** an independent model tester of consensus, with `scripts/core/confirm-disk-accepts-wiped-replica.py`.
- **Symptom.** C was demoted, B returned empty, and A was killed while it sent B a snapshot. `status` proposed a plain `confirm-disk` for B and C. Both succeeded,
  C was elected, and every write since its demotion was lost.
- **Cause.** Only a replica that was not admitted counted as having lost entries. B was admitted, and only A's answer kept it from voting for a short log. The command discards the answers.
  A rolled-back disk had the same fault. So did a resumed replica that restarted with a part of its log, which is no longer empty.
- **Fix.** The evidence holds until the log has reached the answers. A replica that runs on another disk than the one in its id is such evidence too.
- **Rejected.** Keeping a demoted replica from campaigning: B's vote already does, and after `--accept-data-loss` it has the only data.
- **Cost.** A resumed replica that restarts between its catch-up and its replacement needs `--accept-data-loss`, although it lacks nothing.
- **Test.** `RecoveryCommandTest.confirmDiskIsRefusedForAnAdmittedReplicaThatStillLacksItsEntries` and `resumedReplicaWithAPartOfItsLogStillLacksEntriesAfterARestart`.

## A new disk that is not recorded (open)

**Found by** an independent model tester of this fix: `scripts/core/confirm-disk-accepts-unrecorded-disk.py`. The command succeeds while `status` says that the node has lost its disk. No leader was elected, and nothing was lost.

**Cause, by reading.** `RecoveryCommands.confirmDisk` does not compare the disk id with the recorded one. No fix was tried.

**Test.** `RecoveryCommandTest.confirmDiskIsRefusedForANewDiskThatIsNotRecorded`, an expected failure.
