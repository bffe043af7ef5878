# The first record after a gap does not show the primary's lease

**Found by** seed 7 of `RandomArchiveTest` at `b87142228`.

**Symptom.** The archive had a gap, and the primary lost the store just after the first record of the new chain. A standby's fenced promotion then waited for `--primary-stopped`, although the primary needed a lease. No answer was wrong: the error is on the safe side.

**Cause.** `CutUpload.readStorePosition` starts a chain with the store's slot directory, but without its header. If no entry lies between that position and the cut, the record has an empty header, and so `requires_lease` is false.
The standby takes that flag from the newest record. The flags were printed in a replay; the rest was read.

**Fix.** The position takes `requires_lease` from the header in the same snapshot, and nothing else: that header can be later than the cut, and a promotion relies on `is_sealed`.

**Test.** `LeaseTest.firstRecordAfterAGapStatesTheLease`.
