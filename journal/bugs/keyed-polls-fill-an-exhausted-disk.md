# Polls with an idempotency key filled an exhausted disk

**Found by** an independent test of [the refusal of job results](overwrites-fill-a-refusing-disk.md). No release has it.

**Symptom.** With 200 MiB free and 400 jobs of 50 KB, a worker that sent a new key with each poll ended the node after 50 s.

**Cause.** Such a poll stores its answer for an hour. The completions were refused, so each job was stored again after each timeout.

**Fix.** [Small results pass](exhausted-disk-stops-small-results.md), so such jobs end. The partition refuses a poll's claim, which precedes all of the poll's writes, until the disk has space.

**Failed first.** The command that stores the answer was refused if it exceeded 1 KiB. Workers then got no job, and each refused poll had already written its leases and their returns.
That used 108 of 200 MiB, which we took for a bound. A second independent test ended the node with 100 MiB free, after about 3,300 refused polls.

**Failed second.** A partition refused claims only after it had refused a large result. But a poll's answer is stored in the partition of its key, not in that of its jobs, and a third test ended the node again after 55 s.

**Cost.** Keyed polls wait for space even if all results are small, where 0.4.0 completed those jobs. Polls without a key continue.

**Test.** `FiniteDiskTest.keyedPollsAreRefusedBeforeTheirFirstWrite`. `keyedPollContinuesWhileNoResultIsRefused` is expected to fail.
