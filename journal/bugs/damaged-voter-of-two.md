# A damaged store on one of two voters stopped the group

**Found by** an independent model tester of consensus, with one node demoted and one flipped bit. The scripts are `scripts/core/damaged-voter-blocks-election.py` and `damaged-table-stops-commits.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| No leader was ever elected, although all nodes ran | Only the store had the configuration once the log had dropped its entry. Without it, the damaged voter did not campaign, and it refused its vote to the shorter log | The hard state also has the committed configuration. It is saved at the commit, and before a snapshot resets the log |
| Commits stopped for the whole snapshot | The leader sent no entries during any snapshot, although this follower's log was intact | A transfer that only replaces a damaged store runs beside the replication |

**Failed attempt.** The first version trusted the saved configuration only if the saved commit index had reached the log's base. That index is saved once a second, and the test's short log had passed it.

The changed timing made `SnapshotTest.rateLimitedTransferOutlastsCompactionAndRunsOnce` fail: a pacing delay counted toward the retransmission timeout, so new chunks were sent twice, beyond the rate limit.
Only ticks with an unacknowledged chunk now count.

**Cost.** About 100 bytes more in each hard state; the field is optional. A store that is lost before this release's first start still leaves no configuration.

Commits still [waited beyond a backlog of 32 MiB](repair-backlog.md).

The fix caused [three regressions](damaged-voter-regressions.md).

**Test.** `DamagedReplicaTest.voterThatLostItsStoreStillKnowsItsConfiguration` and `damagedVoterAcknowledgesEntriesDuringItsSnapshot`.
