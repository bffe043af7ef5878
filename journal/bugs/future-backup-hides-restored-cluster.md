# A backup with a future time made `restore` prefer the former cluster

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** The restore lacked all work of the successor.

**Cause.** Clusters were ordered by the times in their ids.

**Fix.** That of [the drill](restore-selects-drill.md): the former cluster has a point that its successor lacks, so the restore asks for `--backup`.

**Cost.** None of its own.

**Test.** `BackupRepositoryTest.refusesAForkUnlessAPromotionHasDecidedIt`.
