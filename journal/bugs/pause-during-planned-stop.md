# A short pause during another node's planned stop stopped the cluster

- **Found by** an independent model tester of the core, in the [fix for restarts beside a failed voter](restarts-beside-a-failed-voter.md).
- **Symptom.** C paused for 3 s, and B was stopped with SIGTERM and stayed down. A and C then ran without a quorum.
- **Cause.** B's stop made the leader demote C after one election timeout. "A demotion is safe at any time" holds for data, not for availability.
- **Fix.** The early demotion is removed. B waits until C has returned, or is demoted after the usual 9 s.
- **Rejected.** Demoting early only after a connection reset: a machine that loses power resets nothing.
- **Cost.** A planned stop directly after a failure takes up to 12 s longer. If C returns later than that while B stays down, the group waits for B or `continue-without`.
- **Test.** `RecoveryCommandTest.shortPauseDuringAPlannedStopLeavesAQuorum`; the script `core/short-pause-at-planned-stop-stops-cluster.py`.
