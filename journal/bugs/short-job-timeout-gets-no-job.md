# A poll with a job timeout of a few milliseconds got no job

**Found by** an independent test of 0.4.0.

**Symptom.** A poll with a `timeout` of 10 ms at the level `elements`, or of 1 ms by default, failed with `UNAVAILABLE`. The message blamed an unreachable partition.

**Cause.** A job is not delivered after its lease, which begins before its commit. From `elements` on, [the worker's name](job-event-lacks-worker.md) takes a second commit.

**Fix.** A poll's or stream's lease lasts at least 100 ms. A poll that still misses its jobs gets a message with that cause.

Delivering the job after its lease was rejected: [another worker may have it by then](expired-lease-empties-poll.md). A longer lease breaks no promise, and the job's `deadline` shows it.

**Cost.** Such a job becomes available again up to 99 ms later.

**Tests.** `PollAnswerSimulationTest.pollGetsAJobWhoseRequestedTimeoutIsShorterThanItsTransit`, `WorkerReportTest`.
