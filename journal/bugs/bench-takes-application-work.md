# `tierflow bench` completes an application's jobs, and replaces its process

**Found by** an independent test of 0.4.0.

**Symptom.** The check that the deployment guide recommends completed five `customs-check` jobs of another process, and left its own model as the latest `shipment`.

**Cause.** The benchmark used the tutorial's names. It told its own jobs from others only by the form of a variable, which `de-2027-100` matches.
Its messages were called `tracking`, `customs` and `depot`, so each would also have started an application's process with such a start event.

**Fix.** All process ids, job types and message names have the prefix `tierflow-`. Checking a job's process before completing it was not enough: the lease alone delays the application's job by 30 s.
The audit and `bench --case` already used a random id per run. A saved population of an earlier release keeps its names, since its instances wait for them.

**Cost.** 9 more bytes in each message name and job type of the benchmark. To compare two releases, load both with one generator.

**Test.** `MessagePlanTest.sharesNoNameWithAnApplication`, `BenchCommandTest.populationOfVersionOneKeepsItsNames`.
