# A restart beside a node with a stalled disk stopped the cluster

- **Found by** an independent model tester of the core, in the [fix for replaced processes](replaced-process-returns.md).
- **Symptom.** C's disk stalled while its process ran. After a restart, B awaited admission by C, and nothing served.
- **Cause.** C connects to a new process only once it has stored that process. It still answered the leader's heartbeats, so it was never demoted.
- **Fix.** A follower reports a stalled log or store, and the leader counts that as silence: for the demotion, the promotion and the wait of a planned stop.
- **Rejected.** Answering before the write: that is the loss which the write prevents.
- **Cost.** A stall of 9 s leaves two voters until it ends. A crash of B before that still stops the group, as beside a dead node. So does a restart if C has had nothing to write since the stall began.
- **Test.** `DemotionTest.voterWithAStalledDiskIsDemotedUntilItWritesAgain`; the script `core/stalled-disk-blocks-restarted-peer.py`. `RecoveryCommandTest.groupServesAfterACrashThatFollowsADiskStall` is expected to fail.
