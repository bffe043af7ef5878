# A running job made the wait behind a delayed message miss the next one

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** 10 of 10 instances missed a message after a cut, but only if a worker held the job of another branch.

**Cause.** A gateway looks up a lease by an update of its job, which advanced the instance's clock.

**Fix.** Updates and returns of jobs move no token, and no longer advance the clock. From feature level 5, [token times](../committed-times.md) cover the case too.

**Cost.** None.

**Test.** `CommittedTimeTest.lookupOfALeaseDoesNotPostponeTheWaitBehindADelayedMessage`.
