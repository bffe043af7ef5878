# A batch that a node of 0.4.0 accepted cancelled other instances during an upgrade

**Found by** reading: only the gateway checked the filter, and it can be the old node.

**Symptom.** Three nodes of 0.4.0 had 40 instances without a business id. After the first upgrade, an old node accepted a cancellation of `businessId` `$neq`, which in 0.4.0 selects none of them.
The upgraded node's partitions cancelled 13, and with a second such node and batch it was 28.

**Fix.** The engine applies the gateway's rule, `BatchFilterLevels`, below feature level 5. The rule now also covers an item of `$or` without a condition, which is what 0.4.0 makes of a null field.

| The upgraded node | Does |
| --- | --- |
| Leads slot 0 at the creation or at a resumption | Refuses it, with the condition and its replacement |
| Begins to lead slot 0 while the batch runs | Suspends it, which also stops the leaders of 0.4.0 |
| Leads another partition under an old coordinator | Applies nothing. The protocol of 0.4.0 has no way to refuse an order |

Cancelling the batch was the alternative. A suspension loses nothing, and the refused resumption tells the operator the cause. Evaluating both meanings per item would have kept the old matcher.
The same run now cancels none, and both batches continue after the finalization.

**Cost.** Such a batch stops during an upgrade, also if it began before. A coordinator parses each batch once more.

**No fix is possible for the rest.** While the accepting node, the leader of slot 0 and an instance's leader all run 0.4.0, no code of this release sees the batch.
A filter whose only field was null reaches the engine as the bytes of `{}`, which legitimately selects all.

**Tests.** `BatchUpgradeTest.levelFourRefusesTheCreationOfABatchWithTwoMeanings`, `uncheckedBatchIsSuspendedUntilItIsResumedAtLevelFive` and `partitionsDelayAnUncheckedBatchThatItsCoordinatorOrders`.
