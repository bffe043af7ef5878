# Two dead replicas of a group lifted the limits on its copies

**Found by** reading the planner, while bounding the replacement of a zone.

**Symptom.** With five replicas, one planning pass after a zone's loss started a copy for every group that had lost two. None counted toward the four copies per node, or toward its disk space.

**Cause.** A learner counted as incoming only if the whole target was up. The second dead replica was still in it.

**Fix.** A learner counts whenever its group has a quorum.

**Test.** `ZonePlacementTest.survivorsOfAZoneReceiveFewReplicasAtATime`.
