# A poll got a job whose completion preceded it (open)

**Found by** an independent record of calls, once in 11,853 instances under cuts. 0.4.0 has it too.

**Symptom.** A slow worker completed 150 jobs just after their timeouts. Another polled through a node with a link of 200 ms, and got about 21 of them in polls that it had sent up to 130 ms after the completion's answer.

**Cause.** The leader leases the timed-out job against the credit of an earlier poll. The completion ends that lease while the push is on its way, and the gateway gives the push to whichever poll is open by then.

**Options.** Only a round trip after the poll's arrival shows that the lease is still valid. The [report of the worker's name](job-event-lacks-worker.md) is one, so the levels from `elements` on do not have this bug.

| Option | Outcome |
| --- | --- |
| Confirm every lease | Not built: a round trip and a command for each job |
| Confirm a push that may be older than its poll | Not built. Under load, most polls are younger than one commit |
| Store in the job that it has timed out | It would outlast a change of leader, but needs a new stored field |
| The leader remembers the jobs that have timed out, and asks for the report of those | Built in a4a19405d, and undone. The script's 21 stale deliveries became 0, for one more commit per such job |

**Why it was undone.** The next tester found that it starved those jobs. A poll waits only a tenth of the job timeout for unconfirmed jobs once it has ready ones, and then returns them.
Behind a link of 250 ms, with a timeout of 2 s, the three oldest jobs came after 1,500 newer ones, or not within 30 s. That is worse than a stale delivery, whose result is refused and which a worker must tolerate anyway.

**Not tried.** Applying that wait only to other partitions' jobs. By reading, instances of the level `elements` among those of a lower one can starve in the same way.

**Tests.** `LateCompletionSimulationTest.pollGetsNoTimedOutJobWhoseCompletionPrecedesIt` and `pollGetsNoNewJobWhoseCompletionPrecedesIt` are expected to fail.
