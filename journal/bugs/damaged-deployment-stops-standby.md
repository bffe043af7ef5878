# A damaged deployment object stopped a standby for good

**Found by** an independent test of 0.4.0.

**Symptom.** It ignored two newer backups.

**Cause.** Only a partition's failure counted as being stuck.

**Fix.** Deployment objects are read before the point moves, and a failing import counts as being stuck.

**Cost.** None of its own.

**Test.** `StandbyDamageTest.standbyPassesADamagedDeploymentWithTheNextBackup`.
