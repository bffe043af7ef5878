# A poll got a job whose completion preceded it

**Found by** an independent record of calls, once in 11,853 instances under cuts. 0.4.0 has it too.

**Symptom.** A slow worker completed 150 jobs just after their timeouts. Another polled through a node with a link of 200 ms, and got about 21 of them in polls that it had sent up to 130 ms after the completion's answer.

**Cause.** The leader leases the timed-out job against the credit of an earlier poll. The completion ends that lease while the push is on its way, and the gateway gives the push to whichever poll is open by then.

**Options.** Only a round trip after the poll's arrival shows that the lease is still valid. The [report of the worker's name](job-event-lacks-worker.md) is one, so the levels from `elements` on do not have this bug.

| Option | Outcome |
| --- | --- |
| Confirm every lease | Not built: a round trip and a command for each job |
| Confirm a push that may be older than its poll | Not built. Under load, most polls are younger than one commit |
| Store in the job that it has timed out | It would outlast a change of leader, but needs a new stored field |
| **The leader remembers the jobs that have timed out, and asks for the report of those** | Chosen. It needs no new field, and a gateway of 0.4.0 obeys it. No poll of the same run gets such a job |

**Cost.** One more commit before each delivery of a job that has timed out. A poll whose only job has ended meanwhile fails with `UNAVAILABLE`. The keys take up to 1 MB per partition.

**Open.** A job that has not timed out is not confirmed, so it remains for a client that completes a job with a key from a query, or after failing it. It also remains if the leader has changed, or 16,384 other jobs of the partition have timed out, between the timeout and the next lease.

**Tests.** `LateCompletionSimulationTest`, whose `pollGetsNoNewJobWhoseCompletionPrecedesIt` is expected to fail.
