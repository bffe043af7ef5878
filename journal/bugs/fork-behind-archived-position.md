# The archive continued over a log that had lost the release of a slot

**Found by** the archive's author, by reading.

**Symptom.** An only replica was restored to a state after the archived position, and before it had released slots. The next record had its forked log, and the new owner's, which continues from the lost entries. Such a point is no state that the cluster ever had.

**Cause.** The checksum of the next entry covers only forks before the archived position. The mark of a missed move is written once the move is recorded, which can be after the cut, so the gap came one record late.

**Fix.** In a consistent cut, a slot's owner has the highest epoch of that slot. A record with any other owner is a gap. The forked log cannot release the slots again, because the target ends each further attempt.

**Cost.** One pass over the slots per record, on the control leader.

**Test.** `ArchiveTest.restoredDiskThatLacksTheReleaseOfASlotStartsANewChain`, and the rule removal `archive-outdated-owner`.
