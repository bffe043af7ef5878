# A handler that a migration added did not compensate a completed activity

- **Found by** an independent test of 0.4.0.
- **Symptom.** The throw event completed at once.
- **Cause.** Only activities with a handler were recorded.
- **Fix.** A process with a compensation throw event records all activities. For other instances `UnrecordedCompletions` refuses the mapping. See [the decision](../migration-between-different-models.md).
- **Cost.** About 6 bytes per completed activity, in processes with compensation.
- **Test.** `MigrationEquivalenceTest`, `MigrationTest.handlerForAnUnrecordedActivityIsRefusedUnlessThatLiesAhead`.
