# A backup to another spelling of the location hid the archive

**Found by** an independent test of 0.4.0.

**Symptom.** After `backup create` to the location with a trailing slash, `restore` loaded that backup alone and exited with 0.

**Cause.** Locations were compared as strings, and the restore took the newest backup instead of the newest point.

**Fix.** A backup is continued by the archive if its store has the chain's record, whatever the spelling. The restore also compares the newest backup with the newest one that the archive continues, which covers the backups of 0.4.0.

**Cost.** One read per backup to another location.

**Test.** `RestorablePointTest.archiveContinuesABackupToAnotherSpellingOfItsLocation`, `BackupRepositoryTest.archiveOfAnOlderBackupLeadsPastANewerOneWithoutRecords`.
