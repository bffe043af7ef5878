# The survivor of `continue-without` quarantined the only copy

- **Found by** an independent model tester of Raft, by reading the code.
- **Symptom.** A damaged survivor moved its disk to quarantine and started empty. It alone held the writes since `continue-without`, so the excluded voter could resume the group without them.
- **Cause.** The metadata decided whether a node holds an only replica, and it lists demoted and excluded replicas too.
- **Fix.** `LogMonitor` also marks the log while a local replica is the only voter of its configuration. The node then refuses to start, and changes nothing.
- **Cost.** Two syncs per commit while that lasts. As for an only replica, the mark follows the change by up to 200 ms.
- **Test.** `SoleVoterTest`.
