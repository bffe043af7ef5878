# After a rollback to 0.3.0, the second upgrade refuses the current disk

**Found by** an independent test of 0.4.0.

**Symptom.** `cluster confirm --disks` called the only disk with the latest instances outdated, and advised to restore the abandoned one.

**Cause.** The first upgrade's token outlived the rollback. 0.3.0 knows no tokens, so the disk looked like an old copy.

**Fix.** Converting a directory of version 3 or lower clears the token. The node then waits for a confirmation, as in the first upgrade.

**Cost.** A copy from before the upgrade that is restored by mistake is no longer refused. It has the same files as one that 0.3.0 has only started on.

**Test.** `TokenFileTest.restoredCopyIsOutdatedUnlessAReleaseWithoutTokensMayHaveRunOnIt`.
