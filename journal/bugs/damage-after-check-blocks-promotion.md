# A file that was damaged after its check blocked a promotion

**Found by** the author of [the check](unloadable-point-blocks-promotion.md), by reading.

**Symptom.** One partition of a standby could not load a log object, others had passed it, and the primary was lost before its next backup. The promotion never ended.

**Cause.** The point could only advance.

**Fix.** Once the primary counts as stopped, and the control leader's own read finds one of the point's files invalid, the standby reloads its newest intact backup. The usual scan then advances to the record before that file.
Deployments cannot go back, so later ones stay. Instances of the earlier point could need a definition that a later reclamation has removed, so with such a reclamation the promotion still waits for a copy of the file.
Random damage then showed that the only backup can be one that no archive continues, which now counts. With no backup at all, no consistent state exists anywhere: `failoverEndsAfterADamageAndTheDeletionOfAllBackups` is expected to fail, and the random test skips the end of such a promotion.

**Cost.** That promotion takes as long as a restore.

**Not changed: a file whose reads fail.** The store may still have it, and up to a backup interval of acknowledged work depends on it. A timeout would turn a wait into a loss that nobody has accepted.
A refusal before the fence helps nobody whose primary is gone. `standby status` now says that deleting the file gives that work up, which ends the promotion. `failoverEndsAlthoughAnObjectStaysUnreadable` is expected to fail.

**Test.** In `StandbyDamageTest`: `failoverEndsIfAnObjectIsDamagedBetweenItsCheckAndItsLoad`, `failoverThatGoesBackKeepsALaterDeployment` and `failoverEndsOnceTheOperatorDeletesAnUnreadableObject`. `RandomStoreFaultTest.passesSeedsWithDamageToAnExistingObject`.
