# Commits waited for the repair of a follower

- **Found by** an independent model tester of consensus, as the remainder of [a damaged voter](damaged-voter-of-two.md).
- **Symptom.** With one node down and a follower's store damaged, commits stopped after 16,384 entries or 32 MiB until the snapshot had arrived.
  In `scripts/core/repair-backlog-stops-commits.py`, a call failed after 9.6 s; now the longest takes 0.3 s.
- **Cause.** A damaged follower applies nothing, and had the backlog limit of a slow one, although its backlog is only on disk.
- **Fix.** The leader exceeds that limit while it repairs the follower and has no quorum without it. The follower retains its log as for a replica that is behind, and withdraws its consent when the log asks it for a flush.
  So the existing limits of the log bound the backlog: `log-retention`, half of the spare space, and 4 million entries.
- **Rejected.** A larger limit per group ignores the disk's size, and one disk can damage all groups. No limit could fill the space that the snapshot needs.
  With [two damaged stores](two-faulty-replicas.md) no repair runs, and the usual limit stays.
- **Cost.** The follower's log can grow to those limits, and commits wait beyond them. The cluster protocol has one more flag.
- **Test.** `DamagedReplicaTest.commitsThatNeedADamagedFollowerContinueUpToTheLimitOfItsLog` and `damagedFollowerThatNoCommitNeedsKeepsTheUsualBacklog`. `commitsContinueDuringARepairThatOutlastsTheLog` is expected to fail.
