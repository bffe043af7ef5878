# A release that changes no record cannot read its successor's records

**Found by** `RollingUpgradeTest`, directly after feature level 5 was opened. No release has it.

**Symptom.** After the rollback no partition served: "This build cannot read an engine record of version 5". I first took it for the busy machine, until it repeated.

**Cause.** A record's marker is the lower of the cluster's level and `NEWEST_VERSION`. That stayed at 4, as the guide said, because level 5 had changed no record.
The next build, with `NEWEST_VERSION` 6, then marks its records with 5 before the upgrade is finalized.

**Fix.** `NEWEST_VERSION` rises with `MAX_LEVEL`. **Cost.** None.

**Test.** `RecordCodingTest.readsWhatTheNextReleaseWritesAtThisLevel`, `RollingUpgradeTest`.
