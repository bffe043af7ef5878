# A restore loaded the data of a drill

**Found by** an independent test of 0.4.0.

**Symptom.** A drill had written a backup to production's location, and `restore` preferred it to production's newer archive.

**Cause.** Clusters with one origin were ordered by the start of their newest backups.

**Fix.** Backups list their ancestors from level 5. A point is selected only if its history contains the points of all other clusters, or a fence has decided. See [the design](../store-safety.md).

**Cost.** After a restore to an earlier point, the next one needs `--backup` until the abandoned cluster's backups are deleted.

**Test.** `BackupRepositoryTest.refusesAForkUnlessAPromotionHasDecidedIt`, `RestorablePointTest.backupsListTheAncestorsFromLevelFive`.
