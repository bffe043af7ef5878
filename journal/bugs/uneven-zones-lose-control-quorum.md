# With uneven zones, the control group had its majority in one

**Found by** an independent model tester, with the zones a, b, c, a and a.

**Symptom.** The loss of zone a stopped deployments, although every partition survived it.

**Cause.** The planner chose five voters from the node count alone.

**Fix.** [Three voters if only three can be spread](../zones.md).

**Test.** `ZonePlacementTest`, `ZoneOutageTest.controlGroupSurvivesTheLossOfTheLargestZone`; the patch `control-size`.
