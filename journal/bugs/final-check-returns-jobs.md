# A long poll returns the jobs that arrive during its final check (open)

**Found by** an independent model tester of the rule that a long poll's empty answer needs every slot's confirmation, with [a script](scripts/clients/final-check-returns-jobs.py). That rule caused it.

**Symptom.** With round trips of 350 ms and a `requestTimeout` of 500 or 600 ms, a worker got 2 to 5 jobs in 15 s instead of 12 to 14. Its other polls got `UNAVAILABLE`.

**Cause.** The poll waits up to 700 ms after its timeout, but returns the jobs of an answer that is over 150 ms late.

**Not tried.** Delivering those jobs. A client that gives up at its `requestTimeout` would leave them waiting for their timeout. The rule stays, because without it 5% of the polls in a slow resize denied an existing job.

**Test.** `LatePollAnswerTest`, an expected failure.
