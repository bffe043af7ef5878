# A drain made all groups depend on one zone without the flag

**Found by** an independent test of 0.4.0.

**Symptom.** The drain of a zone's last node succeeded beside a successor that had not started or had no space. The loss of another zone then stopped the partitions.

**Cause.** The check counted that successor, and the planner did not wait for it. No check at the time of the command can cover a node that fails afterwards.

**Fix.** The member's record says that its groups must stay spread, and the planner waits for a node that keeps them so, unless the leaving node is dead. Repeating the command with the flag ends the wait.

**Cost.** A field of the metadata, from feature level 5. Until an upgrade is finalized, the bug remains.

**Test.** `ZonePlacementTest.removalWaitsUntilItsZoneCanTakeTheReplicas`.
