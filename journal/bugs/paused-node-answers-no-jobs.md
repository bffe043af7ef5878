# After a pause, a node answered "no jobs" to a poll whose job it had just returned

**Found by** an independent model tester of client histories.

**Symptom.** After a pause of 1.3 s, polls that do not wait got an empty answer, although no worker had their jobs.

**Cause.** A gathering poll reports its jobs as assigned, so the leaders confirm an empty backlog. After a pause, the node returns its held jobs, because their clients may have gone.
It then answered the poll from that confirmation.

**Fix.** The return of a held job that was reported as assigned discards the subscription's evidence. Only a confirmation that is requested after the return's answer counts.
The poll gets its job again if it has time left, and fails with `UNAVAILABLE` otherwise.

**Option that lost.** Marking the poll as having missed a job, as an expired lease does. A poll with time left would then accept a part of its jobs as all of them.

To a poll on another node, such a job still counted as taken, until [a later fix](gathered-job-is-denied.md).

**Cost.** None.

**Tests.** `PollAnswerSimulationTest.pollOfAPausedNodeIsNotToldThatNoJobExists`, and `scripts/history/paused-node-answers-no-jobs.py`.
