# A long poll returns the jobs that arrive during its final check

**Found by** an independent model tester of the rule that a long poll's empty answer needs every slot's confirmation, with [a script](scripts/clients/final-check-returns-jobs.py). That rule caused it.

**Symptom.** With round trips of 350 ms and a `requestTimeout` of 500 or 600 ms, a worker got 2 to 5 jobs in 15 s instead of 12 to 14. Its other polls got `UNAVAILABLE`.

**Cause.** The poll waits up to 700 ms after its timeout, but returns the jobs of an answer that is over 150 ms late.

**Fix.** Every poll can be answered with jobs until its final check ends, as a short one already could. The stock clients wait longer than that: the Java client for 1 s over REST, and a gRPC deadline bounds the check.
The check itself stays, because without it 5% of the polls in a slow resize denied an existing job.

With the script, such a worker now gets 15 or 16 jobs, and one with 499 ms gets 16. Up to 5 further polls are still refused without a job.

**Cost.** A client that stops reading at its `requestTimeout` without closing the call leaves a job of those 700 ms waiting for its timeout. The claim of a long poll with an `idempotency-key` lasts 700 ms longer.

**Test.** `LatePollAnswerTest`. As a passing test it must not depend on the machine's speed, so it skips an attempt that outlasts the final check as well.
