# Restored instances reused the keys of lost jobs

**Found by** an independent test of the first version of restores, before any release had them.

**Symptom.** After its backup, the old cluster created a job with key K. The restored instance took another branch, and its job got K too.
The late completion by the old worker then completed that other job.

**Cause.** A restore raised each partition's key counter, but an instance reserves a block of 64 keys at its start and gives them to its jobs later.
The simulator compared only the partitions' counters, and its clients saw nothing after the cut, so they held no lost key.

**Fix.** The header keeps the counter of the restore, and a slot move carries it along. A block below it counts as used up, so the next job takes a new key and starts a new block.
Rewriting the instances during the load would have needed the engine's codecs there. No other key is generated before its use.

**Test.** `BackupRestoreTest.restoredInstanceReusesNoKeyOfALostJob`, with the patch `restore-key-blocks`.
