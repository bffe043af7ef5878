# Nothing warned that one zone's loss would stop every group

**Found by** an independent model tester, who removed the only node of a third zone.

**Symptom.** `node remove` printed "Done", and `status` listed no problem. It listed none either after a dead zone had been replaced.

**Cause.** Only the planner compared zones, and `status` named a dead node only while it had replicas.

**Fix.** [A warning, a metric, an alert and a refusal](../zones.md).

**Test.** `ZoneCommandsTest`, `ZoneOutageTest`, `ZonePlacementTest`.
