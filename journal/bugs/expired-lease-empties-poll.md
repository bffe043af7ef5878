# A poll with a very short job timeout answered "no jobs"

**Found by** an independent model tester of clients, once, with a timeout of 1 ms. The simulator repeats it.

**Cause.** A gateway returns a job whose lease has expired instead of delivering it. A poll that waits for the jobs of other partitions has already
reported its held jobs as settled, so the leader confirmed an empty backlog. A long poll needs no such confirmation. That wait also lasted 50 ms whatever the job timeout.

**Fix.** A poll that has returned an expired job, and got no other, fails with `UNAVAILABLE`. Every poll now waits for at most a tenth of the job timeout.

**Not done.** Delivering the expired job. Another worker may have completed it by then.

**Test.** `PollAnswerSimulationTest.pollWhoseLeasesExpireInTransitIsNotToldThatNoJobExists`. Without the fix it fails for request timeouts of 100 and 2,000 ms.
The tester's request was not repeated on real processes.
