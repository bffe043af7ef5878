# A poll was told that no job exists while another node stored a job's worker

**Found by** an independent record of calls under a one-way cut. A poll was refused with "They are available again", and 65 ms later one on another node got "no jobs". The three jobs were offered a second later.

**Cause.** From the history level `elements`, a gateway stores the worker's name before it sends a job, and returns the job if that fails or is slow. The lease already counted as delivered, so other polls got their evidence of an empty backlog. The refusal did not wait for the returns either.

The first part needs only a slow partition: with a job timeout of 1.5 s, a poll returns the jobs whose names take over 150 ms. That is how [two runs on an overloaded machine](../audit-events-and-backups.md) polled when they missed listed jobs.
Those runs have no record, so I cannot prove that it was their cause.

**Fix.** Such a lease counts as [gathered](gathered-job-is-denied.md) until its name is stored or its return is answered, from feature level 5. A poll without a job is refused only after the returns have been answered.

**Cost.** An empty answer can wait for one commit of another node's poll. A node that stays cut off [fails such a poll with an unknown outcome](poll-hangs-on-stopped-partition.md). Its jobs then wait for their deadline, like those of a killed node.

**Not this bug.** In another record, a job was leased for a poll that had ended 50 ms before a kill of all nodes, and came back after exactly its timeout. It was [in transit](jobs-in-transit.md), and its lease was valid meanwhile.

**Open.** A later record with the fix still had an empty answer after a refusal, 8 s into a cut of half of one node's links. The job's lease had no worker, and ended at its deadline. The record does not name its gateway, but a push that meets a cut gives the same in the simulator:
once that gateway counts as failed, its leases count as delivered, as after a kill. [That bug](lost-push-is-denied.md) has its own entry.

**Tests.** `PollAnswerSimulationTest.pollIsNotToldThatNoJobExistsWhileAnotherNodeStoresTheWorkerOfAJob` and `pollWhoseWorkerIsNotStoredIsRefusedOnlyAfterItsJobsAreAvailable`.
