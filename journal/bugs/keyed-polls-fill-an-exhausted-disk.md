# Polls with an idempotency key filled an exhausted disk

**Found by** an independent test of [the refusal of job results](overwrites-fill-a-refusing-disk.md). No release has it.

**Symptom.** With 200 MiB free and 400 jobs of 50 KB, a worker that sent a new key with each poll ended the node after 50 s.

**Cause.** Such a poll stores its answer for an hour. The completions were refused, so each job was stored again after each timeout.

**Fix.** The command that stores the answer is refused like a result of its size. The gateway returns the jobs and answers `RESOURCE_EXHAUSTED`, as in an overload.

**Rejected.** [Accepting small results](exhausted-disk-stops-small-results.md) alone ends this case, but not the same one with large results.

**Cost.** While a disk is exhausted, a worker gets answers of over 1 KiB only without a key. The worker of the report now gets no job, where 0.4.0 completed all, and its refused polls used 108 of the 200 MiB before the use levelled off.

**Test.** `FiniteDiskTest.resultsOfJobsDoNotFillANearlyFullDiskAndAreAcceptedOnceItHasSpace`.
