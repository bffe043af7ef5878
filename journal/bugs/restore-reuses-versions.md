# A restored cluster uses version numbers again (open)

**Found by** the author of the backups, by reading.

**Symptom.** A deployment after the restored point had version 2. After the restore, another model gets version 2.

**Cause.** Versions count from the highest one in the point.

**Why it stays.** The point is the same with and without the lost deployment. So a restore either continues with the next number, or skips all that may have been used, after every restore and failover.
Release 0.4.0 documents the former, and a program may rely on it. Two restores of one backup must differ too, so the skip would have to follow from the time, and 31 bits of seconds permit one deployment a second. Keys identify a version, and do follow from the time.

**No fix keeps consecutive versions.** Take two histories with the same backup, whose archive is lost or was never on. In one, nothing was deployed after the backup, and the documented next version is n + 1.
In the other, n + 1 was deployed and lost. The restore reads the same bytes in both, so it answers the same, and one answer is wrong. A deployment could wait for a write to the store, but a backup may be copied elsewhere before that.
So a fix must give up consecutive versions after every restore, and it still needs a bound on the rate of deployments, as [the keys have](second-restore-reuses-keys.md).

**Test.** `RestoredVersionTest.restoredClusterReusesNoVersionOfALostDeployment` is expected to fail.
