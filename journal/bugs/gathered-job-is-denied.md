# A poll was told that no job exists while another node's poll held one

**Found by** an independent test of 0.4.0. It was [known](paused-node-answers-no-jobs.md) before.

**Symptom.** A poll held a job while it waited for a slow partition, and was then cancelled. Meanwhile, a poll on another node got "no jobs".

**Cause.** A gathering poll reported its jobs as assigned, because two such polls would otherwise wait for each other.

**Fix.** Only polls that hold jobs can wait for each other, and they give no empty answer. So from feature level 5, a demand also names the first event with a gathered lease.
The leader's evidence has two sequences: one that ends a gathering, and one for an empty answer, which also waits for the gathered leases.

I first sent one sequence, chosen by whether the asker was gathering, and discarded that evidence after each gathering. Under a steady flow of jobs, 600 polls of one node then took 710 ms instead of under 150 (`pollsThatDoNotWaitEndWhileOtherGatewaysKeepGettingJobs`).
A flag per gateway, without the event's sequence, was rejected: under load some gateway always gathers, so no round would end.

**Cost.** An empty answer can wait for another node's gathering poll, also one of another job type, and fails with `UNAVAILABLE` if that outlasts it.

**Test.** `PollAnswerSimulationTest.pollIsNotToldThatNoJobExistsWhileAPollOnAnotherNodeMayReturnIt`.
