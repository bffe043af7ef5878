# Without its first record, the whole archive was omitted

**Found by** an independent test of 0.4.0.

**Symptom.** `verify` and `restore` succeeded with the backup alone.

**Cause.** Any log that began after a backup's first record counted as expired.

**Fix.** It counts as expired only if all of it is gone up to a later backup, which is where an expiry ends. Otherwise the record is named as missing.

**Cost.** While an expiry is half done, `--time` between the two backups that it works on is refused. `--backup` alone works.

**Test.** `BackupRepositoryTest.missingFirstRecordIsNotTakenForAnExpiredOne`.
