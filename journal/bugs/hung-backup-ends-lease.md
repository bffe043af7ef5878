# A backup to a store that hung stopped the archive and the lease

**Found by** an independent test of 0.4.0.

**Symptom.** No call succeeded for 60 s, although the archive's store worked.

**Cause.** All calls of all stores shared 16 threads, and backups shared their memory budget with the archive.

**Fix.** Each location and purpose has its own threads, and backups have their own budget.

**Cost.** Up to 16 MiB more per event loop during a backup, and more threads, which end when they are idle.

**Test.** `LeaseTest.backupToAStoreThatHangsDelaysNeitherTheLeaseNorTheArchive`.
