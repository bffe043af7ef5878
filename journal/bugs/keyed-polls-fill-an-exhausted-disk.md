# Polls with an idempotency key filled an exhausted disk

**Found by** an independent test of [the refusal of job results](overwrites-fill-a-refusing-disk.md). No release has it.

**Symptom.** With 200 MiB free and 400 jobs of 50 KB, a worker that sent a new key with each poll ended the node after 50 s.

**Cause.** Such a poll stores its answer for an hour. The completions were refused, so each job was stored again after each timeout.

**Fix.** [Small results pass](exhausted-disk-stops-small-results.md), so such jobs end. Once a partition has refused a large result, it refuses a poll's claim, which precedes all of the poll's writes, until the disk has space.

**Failed first.** The command that stores the answer was refused if it exceeded 1 KiB. Workers then got no job, and each refused poll had already written its leases and their returns.
That used 108 of 200 MiB, which we took for a bound. A second independent test ended the node with 100 MiB free, after about 3,300 refused polls.

**Cost.** After one refused result, the partition's keyed polls wait for space. Without one they store their answers as in 0.4.0, so a large backlog can still fill the disk.

**Test.** `FiniteDiskTest.keyedPollsAreRefusedBeforeTheirFirstWriteAndOnlyBesideRefusedResults`.
