# A full store could not be freed

**Found by** an independent test of 0.4.0.

**Symptom.** The next backup and `backup delete` failed with "No space left on device".

**Cause.** Both wrote a marker before they deleted anything.

**Fix.** A backup whose marker fails deletes the leftovers and tries again. A deletion writes no marker for an unfinished backup, and deletes the objects first if the marker fails.

**Cost.** A deletion from a full store that is interrupted leaves a manifest without files, until it is repeated.

**Test.** `RestorablePointTest.nextBackupFreesAStoreThatAFailedOneHasFilled`, `BackupRepositoryTest.deletionNeedsNoWrite`.
