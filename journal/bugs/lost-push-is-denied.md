# Polls are told that no job exists while its push waits at a cut link (open)

**Found by** an independent record of calls, [8 s into a cut](unreported-job-is-denied.md).

**Symptom.** A node is cut off while a job is on its way to it, and refuses its poll. From 3 s later, polls on other nodes get "no jobs" until the cut or the job's timeout ends.

**Cause.** After 3 s without an answer, a leader counts a gateway's jobs as delivered.

**Why no fix keeps every promise.** A leader sees the same in three histories:

1. The push was lost at a cut, and the poll was refused. "No jobs" is wrong.
2. The job reached its worker just before the cut. Leasing it again breaks the promise of one worker per lease.
3. The node's machine failed. Refusing empty polls breaks the promise that those refusals end 3 s after a failure.

A further acknowledgement only moves the lost message. So the job cannot become available before its deadline, and the only choice is between the answers to 1 and 3.

**Attempt.** A prototype withheld the evidence of an empty backlog while a failed gateway had an unconfirmed push whose lease had not ended. The expected failure passed, as did the other tests of
`PollAnswerSimulationTest`, `LongPollSimulationTest` and `WorkerSimulationTest`. The table has the time from a follower's failure to the first empty answer. It is from ten seeds of the simulator,
with 6 workers, about 1,000 jobs/s until the failure, links of 1 ms and a job timeout of 60 s.

| Failure | Now | Prototype |
| --- | --- | --- |
| Kill | 3 s | 60 s in 2 runs, otherwise 3 s |
| Silence, as of a cut or a lost machine | 3 to 5 s | 60 s in 5 runs, otherwise 3 s |

Every idle poll of that job type fails meanwhile, on all nodes. Stock workers back off after each failure, and a Node.js `streamJobs` worker does not start without an answer. The Java client's default timeout is 5 minutes,
and at 2,900 jobs/s [each kill](jobs-in-transit.md) leaves such leases. Exempting a reset connection would spare the kills, but not a lost machine, and would bring the wrong answer back for a cut that resets connections.

The prototype was also incomplete. A new leader, or a slot's new owner, does not know which pushes were confirmed, and would have to refuse until the absent gateway's last lease has ended.
It was dropped: it delivers no job sooner, and turns a failure that has no wrong answer into minutes of errors.

**Workaround.** `failed-node-lease` chooses against history 2, and makes the job available after its limit.

**Test.** `PollAnswerSimulationTest.pollIsNotToldThatNoJobExistsWhileItsPushWaitsAtACutLink`, an expected failure.
