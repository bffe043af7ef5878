# A migration dropped a result variable that an input mapping had named

- **Found by** an independent test of the fixes.
- **Symptom.** After a migration that removed the input mapping `weight` and a failed output mapping, the process kept its former `weight` instead of the job's.
- **Cause.** The element recorded only the names that its result had created, which is right only if the target keeps the input mappings. The test of that fix asserted the loss, instead of comparing with an instance of the target.
- **Fix.** It also records the names that its input mappings assign. The migration propagates all that the target's input mappings or loop do not declare.
- **Test.** `MigrationTest.removedOutputMappingPropagatesOnlyTheResultOrIsRefused`, which now compares with such an instance.
