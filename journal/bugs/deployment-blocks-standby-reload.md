# A standby refused the backup that it needed after a deployment

**Found by** an independent test of 0.4.0.

**Symptom.** It reported that the primary had lost deployments.

**Cause.** It compared its imported deployments with those of the new backup alone.

**Fix.** If the new backup lies within the point's chain, the point keeps its last record, and so its deployments.

**Cost.** None.

**Test.** `StandbyDamageTest.standbyReloadsABackupThatADeploymentHasFollowed`.
