# `status` omitted down nodes, and the reason for a waiting drain

- **Found by** model testers, as leads. Both were then reproduced on real processes.
- **Symptoms.** With two of five nodes stopped and a partition on one voter after `continue-without`, `status` listed no problem.
  With the sixth node down, the drain of one of five control voters showed only "1 replicas left".
- **Causes.** Problems were derived only from the replicas that answered. The planner skips a replica that no node can take, and nothing reported that.
- **Fix.** A node that has replicas and does not answer is a problem. A drain or removal names the groups for which no node is eligible, by the planner's own selection.
  It still waits: dropping to three control voters would also do so for a spare node's restart.
- **Wording.** It says "the replica on node", like the other problems of replicas. With its first wording, the script for the [outdated record](outdated-status-record.md) took it for a warning about the record, and never reached its check.
- **Test.** `StatusRecordTest.statusNamesADownNodeAndTheDrainThatWaitsForIt`; `status-omits-down-nodes.py` and `drain-waits-without-reason.py` in `scripts/operator`.
