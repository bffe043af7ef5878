# A node with a stalled disk stayed up

- **Found by** an independent model tester of consensus, with `scripts/core/stalled-node-receives-replicas.py` and `disk-stall-blocks-partition-creation.py`.
- **Symptom.** Its replicas were never replaced, it was chosen as a dead node's successor, and a growth waited for the partitions that it had begun to create.
- **Cause.** Raft took a stall for a failure, but the control leader saw only the heartbeats, which continued.
- **Fix.** A heartbeat says whether a save of the metadata has been pending for 10 s, and then does not keep the node up. Any plan that involves the node changes the metadata, and so reveals the stall.
- **Rejected.** Sending no heartbeats: their answers bring the metadata by which the node still routes calls.
- **Cost.** `status` shows such a node as `DOWN`, although it serves calls. A stall that spares the metadata's files is not detected.
- **`node move`** accepts such a node, as it accepts a paused or cut-off one. That is safe: the peers refuse a process at another address than the recorded one. In one trial with a frozen file system, the old process acknowledged no call after the move, and exited with code 70 once its disk resumed.
- **It was also ready,** as a review noticed: a demoted replica is a learner, whose lag does not count. Readiness now fails on the same condition as the heartbeat.
- **A deployment hid the stall,** which the script for that, `scripts/core/stalled-node-is-ready.py`, revealed. No version is saved before its deployments, and their write was not timed. Now both are, file by file.
- **Test.** `StalledMemberTest` and `HealthTest.nodeIsNotReadyWhileItsDiskIsStalled`.
