# A slot larger than the target's free space was copied without end

- **Found by** reading the code, as a stated [limit of slot moves](../disk-space.md#slot-moves).
- **Symptom.** The move filled the disk, was cancelled and was planned again. The node refused new work each time.
- **Cause.** Moves reserved the mean size per slot, and a cancellation taught the planner nothing.
- **Fix.** The source reports how much an aborted move had copied, and `MoveSpace` spreads that over its slots as their least size. Each further abort narrows
  the range, until the slots that remain do not fit. A growth then takes other slots, and a shrink waits and names the nodes. Moves by load use the same estimates.
- **Rejected.** Doubling the estimate at each abort: another program that fills the disk could then stop a resize for good.
- **Cost.** The disk still becomes nearly full a few times, and again under each new control leader, which has no estimates. They count uncompressed bytes,
  and do not fall when instances end; `resize --resume` discards them.
- **Test.** `FiniteDiskTest.growthLeavesOutASlotThatExceedsTheFreeSpace`, `shrinkWaitsWithASlotThatExceedsTheFreeSpace`.
