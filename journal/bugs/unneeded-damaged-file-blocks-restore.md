# A damaged file that was not needed stopped a failover or a restore

**Found by** an independent test of 0.4.0.

**Symptom.** A promotion waited without end for the newest manifest or record. A former cluster's manifest refused the restore of the present one.

**Cause.** The searches for a base, for the lease and for the newest cluster threw on any invalid file.

**Fix.** They skip it. A record that cannot be read states no lease. A cluster with a damaged manifest refuses a restore only if its ids or records show work that the selected point may lack.

**Cost.** None.

**Test.** `StandbyDamageTest.failoverIgnoresADamagedFileThatItDoesNotNeed`, `BackupRepositoryTest.damagedManifestRefusesOnlyAPointThatMayLackItsWork`.
