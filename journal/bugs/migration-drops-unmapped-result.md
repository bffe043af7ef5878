# A migration that removed a failed output mapping dropped the result

- **Found by** an independent test of 0.4.0.
- **Symptom.** The variables of a job, message, user task or called instance were gone after the incident's resolution.
- **Cause.** The source had stored them as locals for its mappings, and the target removed them with the element.
- **Fix.** The element stores the names that its result has created, and `ResultMigration` merges those. See [the decision](../migration-between-different-models.md).
- **Cost.** One list of names for each result of an element with output mappings. It is written only if the element outlasts its transaction.
- **Test.** `MigrationEquivalenceTest`, `MigrationTest.removedOutputMappingPropagatesOnlyTheResultOrIsRefused`.
