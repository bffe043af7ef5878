# `confirm-disk` accepted a wiped node that had not caught up

- **Found by** an independent model tester of consensus, with `scripts/core/confirm-disk-accepts-wiped-replica.py`.
- **Symptom.** C was demoted, B returned empty, and A was killed while it sent B a snapshot. `status` proposed a plain `confirm-disk` for B and C. Both succeeded,
  C was elected, and every write since its demotion was lost.
- **Cause.** Only a replica that was not admitted counted as having lost entries. B was admitted, and only A's answer kept it from voting for a short log. The command discards the answers.
  A rolled-back disk had the same fault. So did a resumed replica that restarted with a part of its log, which is no longer empty.
- **Fix.** The evidence holds until the log has reached the answers. A replica that runs on another disk than the one in its id is such evidence too.
- **Rejected.** Keeping a demoted replica from campaigning: B's vote already does, and after `--accept-data-loss` it has the only data.
- **Cost.** A resumed replica that restarts between its catch-up and its replacement needed `--accept-data-loss`, although it lacked nothing. That is [fixed](restored-disks.md#a-refusal-for-a-disk-that-has-caught-up).
- **Test.** `RecoveryCommandTest.confirmDiskIsRefusedForAnAdmittedReplicaThatStillLacksItsEntries` and `resumedReplicaWithAPartOfItsLogStillLacksEntriesAfterARestart`.

## Success without effect, and evidence that was not read

**Found by** an independent model tester of this fix (first row): `scripts/core/confirm-disk-accepts-unrecorded-disk.py`. The other rows come from reading, and were reproduced in simulation.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Success for a wiped node, whose groups stayed stopped | It had no replica, and thus no evidence | Refused, also with `--accept-data-loss`, if the node has lost a voter and the command would neither admit nor restart a replica |
| Success for a disk that another one had replaced | Only the recorded disk could be outdated | A disk other than the recorded one is outdated until its process has caught up |
| Success for an old copy during its start, although a peer knew of its lost entries | The evidence was read up to 500 ms before the admission, and an opening replica was admitted without any | The command waits for the replicas to open, and reads the evidence after the peers' answers |

**Rejected.** Comparing only the disk ids leaves a success without effect once the new disk is recorded, or with `--accept-data-loss`.
Refusing every command that ends no outage would refuse the first of two confirmations that a group needs, and a harmless repeat.
`continue-without` needed no change: it already waits for the leaders.

**Cost.** During a start, the command takes up to 6 s, and then asks to be repeated.

**Test.** `RecoveryCommandTest.confirmDiskIsRefusedForANewDiskThatIsNotRecorded` and `DiskEvidenceTest`.
