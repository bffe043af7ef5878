# Each new control leader restarted `replace-after`

- **Found by** the project's own [run on 48 nodes](../large-cluster.md#each-new-control-leader-restarts-the-replacement-timer).
- **Symptom.** A lost node was replaced after 13 min 40 s instead of 5 min.
- **Cause.** Its downtime was only in the control leader's memory.
- **Fix.** The member's record holds the downtime, in steps of a sixtieth of the delay. A new leader continues from it, and a heartbeat clears it.
- **Rejected.** Recording the time of the failure: a wrong clock, or an outage of the whole cluster, would then replace nodes early.
- **Cost.** Up to 60 metadata versions for each failure. Each change of the control leader still loses up to one step and the election.
- **Test.** `MembershipTest.replacementDelayContinuesAcrossControlLeaders`, `replacementDelayRestartsWhenTheNodeReturns`.
