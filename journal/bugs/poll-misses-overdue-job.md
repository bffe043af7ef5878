# After a restart, a poll denied a job whose lease or backoff had ended

**Found by** an independent test of 0.4.0.

**Symptom.** Polls got "no jobs" for 200 to 700 ms, although the job had been due for 5 s.

**Cause.** The confirmation of an empty backlog did not wait for the overdue entries of the lease and due-task indexes.

**Fix.** It waits until both have handled what was due at the acquisition of the slots, or at the end of a pause. Waiting for all due entries was rejected: a partition that is always behind would never confirm.

**Cost.** After an outage with many overdue timers, a short poll for an idle type gets `UNAVAILABLE` until they have fired.

**Test.** `JobDispatchTest.emptyBacklogIsNotConfirmedBeforeALeaseThatEndedInAnOutage`.
