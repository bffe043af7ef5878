# A migrated timer kept its source's cycle

- **Found by** an independent test of 0.4.0.
- **Symptom.** `R/PT2S` kept firing in a target with `R/PT1H` or a duration. With a target that read the clock, it raised a `NullPointerException`.
- **Cause.** The record holds the cycle, and the migration translated only its index.
- **Fix.** `TimerMigration` replaces the cycle if the definitions differ. `Timers` repeats only an event that is a cycle, which also covers timers that 0.4.0 has migrated.
- **Cost.** None.
- **Test.** `MigrationEquivalenceTest`, `MigrationTest.endedTimerNeedsARestartForAnotherCycle`.
