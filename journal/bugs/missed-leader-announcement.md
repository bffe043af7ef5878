# Without a control quorum, a partition kept sending to another one's dead leader

- **Found by** an independent model tester of the core, with `scripts/core/restarted-leader-sends-to-dead-leader.py`.
- **Symptom.** After the loss of the control quorum and a restart, every call that needed two partitions timed out, although both served.
- **Cause.** A new leader announced itself once. A node that missed this had only the record, which named the dead node. Gateways probe other replicas, but partitions do not.
- **Fix.** The periodic announcements of engines also update the partitions' routing tables.
- **Rejected.** Passing them to the gateway too. It takes a repeated hint as a sign that a paused link works again.
- **Cost.** One task per announcement and event loop, and no further message.
- **Test.** `FailoverTest.restartedLeadersFindAnotherPartitionsNewLeaderWithoutControlTier`. Simulated nodes have no monitoring, so the test triggers the announcements.
