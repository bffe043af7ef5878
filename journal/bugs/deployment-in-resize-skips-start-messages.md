# A deployment during a resize is acknowledged before its waiting start messages run

**Open.** Found by an independent test of the first 0.5.0 build. 0.4.0 has it too.

**Symptom.** 5,000 start messages waited in one slot. While it moved, one deployment restored their event, and the next removed it. 763 to 1,120 instances started. The other messages waited again.

**Cause.** The source drops its scan when it releases the slot, and reports the deployment. The target has already reported it, and then holds back no installation for the scan of an acquired slot.

**Why it is open.** Holding each installation for every acquisition's scan would delay deployments throughout a resize, and would cover neither the acknowledgement nor two installations while the slot has no owner. No fix was tried.

**Test.** `DeploymentInstallerTest.theNextDeploymentWaitsForTheStartEventsOfAnAcquiredSlot` is expected to fail.
