# A cancelled or deleted backup completed without its files, and replaced an intact one

**Found by** an independent test of 0.4.0.

**Symptom.** A slow write of the manifest arrived after the next backup had deleted the cancelled one's files, or `backup delete` removed those of a running one. `--keep` then counted it.

**Cause.** The commit checked no file, ran the expiry in the same blocking call, and the expiry counted manifests.

**Fix.** The commit lists the objects before and after it writes the manifest, and removes a manifest without them. A cleanup deletes a late manifest after the objects. Only a run that is still open starts the expiry, which counts only backups with all their files. The expiry of the log does the same.

**Cost.** Listings of the new backup and of each kept one. Contents are not read back.

**Test.** `RestorablePointTest.runningBackupThatIsDeletedFailsAndReplacesNoOther`, `BackupRepositoryTest.backupWithoutItsFilesReplacesNoOtherAndIsNotConfirmed`.
