# Both clusters served after the archive was moved during an outage

**Found by** an independent test of 0.4.0.

**Symptom.** A primary with a lease moved its archive while the old store was down. A standby there was promoted after 35 s, and both gave out the same jobs.

**Cause.** The record that withdraws the lease was tried once, and the nodes renewed their lease at the new store at once.

**Fix.** The metadata lists the former archive, and the nodes need its lease until the withdrawal is stored and no fence is found after it. `backup unschedule` takes the same path. A new partition leader needs metadata as new as its header, because older metadata names the old store. See [the design](../store-safety.md).

**Cost.** A move does not end an outage by itself; the operator gives the lease up by a schedule without it. Below level 5 a leased archive cannot be moved in one step.

**Test.** `LeaseTest.primaryThatLeavesAFailedStoreStopsBeforeItsStandbyServes`, and the three after it.
