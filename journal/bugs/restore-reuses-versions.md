# A restored cluster uses version numbers again (open)

**Found by** the author of the backups, by reading.

**Symptom.** A deployment after the restored point had version 2. After the restore, another model gets version 2.

**Cause.** Versions count from the highest one in the point.

**Why it stays.** The point is the same with and without the lost deployment. So a restore either continues with the next number, or skips all that may have been used, after every restore and failover.
Release 0.4.0 documents the former, and a program may rely on it. Two restores of one backup must differ too, so the skip would have to follow from the time, and 31 bits of seconds permit one deployment a second. Keys identify a version, and do follow from the time.

**Keys** repeat only with wrong clocks, or if a restored partition's counter outruns the time, by over 4,000 instances a second on average, and the cluster is restored again.

| Option, none built | Outcome |
| --- | --- |
| Add a margin to the backup's counter | Two restores of one backup start at the same counter |
| Add a margin to the time's counter for each ancestor | A second restore then collides with a later first one of the same backup, at any rate |
| Refuse creations beyond the time's counter | Limits each partition of a restored cluster to 4,000 instances a second, and stops it after a step back of the clocks |

**Test.** `RestoredVersionTest.restoredClusterReusesNoVersionOfALostDeployment` is expected to fail.
