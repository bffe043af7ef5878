# A node with outdated metadata passed the move of a leased archive

**Found by** an independent test of [the refusal on the receiving node](old-control-leader-drops-lease.md).

**Symptom.** An upgraded node had been down while the lease was turned on, and got `backup schedule` before it reached the others. The control leader of 0.4.0 then moved the archive, and both clusters served after a promotion.

**Cause.** The node checked its own copy of the metadata when the request arrived. The refusal of a move of the index had the same form.

**Fix.** Below feature level 5, the node first asks the control leader for its status. That response waits until the node's copy has reached the leader's, and the check follows it.

**Cost.** One more round trip for a schedule, a drain, a removal or a move of the index, until the upgrade is finalized.

**Limit.** A lease that another command turns on between the check and the request is still missed: 0.4.0 has no conditional request.

**Test.** `ScheduleRefusalTest.outdatedNodeDecidesByTheMetadataOfTheLeader`.
