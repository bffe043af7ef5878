# A node with a later disk does not always exit

- **Found by** an independent model tester of the operator's tools, with `scripts/operator/later-disk-stalls-node-addition.py`.
- **Symptom.** A node with a disk from after the backup is added to a restored cluster. If that disk's history had removed the node that now leads the control group,
  the node keeps running and its addition waits. `status` names the conflict, and an empty directory ends it. No data is lost.
- **Cause.** `HistoryFilter` ends a node only on the word of a control leader that the node's own metadata lists.
- **Not fixed.** The node has the same disk and gets the same snapshot if its own history is the current one, and removed nodes have started from their backups.
  Without the condition, those could end the members of the running cluster. No change was tried. The manual now names the case.
- **Test.** `RestoreTest.restoredClusterEndsANodeWhoseLaterDiskLacksTheControlLeader` is expected to fail.
