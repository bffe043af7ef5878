# Retired groups stay in the metadata

- **Found by** [reading the code](../catch-up.md#suspicions).
- **Symptom.** Each partition that a shrink removes leaves its record, with three assignments, in every node's metadata.
- **Cause.** The record is the tombstone that makes a returning or restored disk [delete its replica](../admission.md#except-for-a-retired-group). Such a disk can be of any age.
- **Fix.** Each resize drops the records of earlier retirements, except the one with the highest id. Ids are thus still not reused, and each absent id below the highest is retired (`DroppedGroups`).
  Nodes, gateways and the control leader substitute a retired record for it. The metadata holds the retired groups of at most one resize, and one more.
- **Rejected.** Clearing only the assignments still grows, and keeps a wiped former host from answering that the group is retired.
- **Failed attempt.** The first version kept the records that a move in the metadata named. In 2 of 300 seeds the control leader failed on the target of an ended move, which only its memory had.
- **Cost.** A former host keeps a tombstone per group in its log, and a running process a few objects.
- **Test.** `ResizeTest.repeatedResizesDoNotGrowTheMetadata` and `resizeDirectlyAfterACancellationToleratesItsDroppedMoveTargets`;
  `RecoveryTest.nodeThatMissedARetirementAndItsRecordDeletesTheReplica` and `restoredDisksDoNotReviveARetiredPartition`.
