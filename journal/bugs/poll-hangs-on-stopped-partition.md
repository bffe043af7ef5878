# A poll is refused only after 70 s

**Found by** an independent test of [the fix that keeps a job unsettled](unreported-job-is-denied.md), which made it worse: 0.4.0 answers after 10 s, and the manual says 5 s.

**Symptom.** At the level `elements`, a poll of 1 s takes jobs, and its partition loses its quorum before the worker's name is stored.

**Cause.** The refusal waits for the jobs' returns, which are repeated for 60 s.

**Open.** That fix stays, because it ended a wrong answer and this is a wait. Not built: refuse at once with a message that promises nothing about the jobs, when the node has reached no leader for 5 s.

**Test.** `PollAnswerSimulationTest.pollWhoseWorkerIsNotStoredEndsDuringALastingCut`, an expected failure.
