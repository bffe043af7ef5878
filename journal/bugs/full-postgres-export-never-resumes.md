# An export to PostgreSQL that had reached `--max-bytes` never resumed

**Found by** an independent test. 0.4.0 has it too.

**Cause.** Only the embedded index [read ahead for the ends of instances](../full-index.md).

**Fix.** The export uses the same sink, which now checks the writer's epoch and withholds acknowledgements itself. After a gap it deletes the running instances, and loads them again.

**Test.** `IndexRecoveryContract.fullExportResumesOnceInstancesHaveEndedOrAfterAGap`.
