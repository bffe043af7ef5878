# During an upgrade, a move of a leased archive let both clusters serve

**Found by** an independent test of the upgrade from 0.4.0, which followed a lead of the previous one.

**Symptom.** While the store was down and 0.4.0 led the control group, `backup schedule` through an upgraded node moved the archive. The first store returned, its standby was promoted, and both clusters acknowledged calls.

**Cause.** Only the control leader refused the move. I had fixed [the same mistake for the index](old-control-leader-removes-index.md) without looking for others.

**Fix.** The node that receives the command applies the same rule to its metadata. These two are the only refusals that depend on level 4 and protect data. A node of 0.4.0 still accepts the command.

**Test.** `ScheduleRefusalTest`.
