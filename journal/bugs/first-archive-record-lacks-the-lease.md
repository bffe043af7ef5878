# The first record after a gap does not show the primary's lease (open)

**Found by** seed 7 of `RandomArchiveTest` at `b87142228`.

**Symptom.** The archive had a gap, and the primary lost the store just after the first record of the new chain. A standby's fenced promotion then waited for `--primary-stopped`, although the primary needed a lease. No answer was wrong: the error is on the safe side.

**Cause.** `CutUpload.readStorePosition` starts a chain with the store's slot directory, but without its header. If no entry lies between that position and the cut, the record has an empty header, and so `requires_lease` is false.
The standby takes that flag from the newest record. The flags were printed in a replay; the rest was read.

**Fix.** Not tried. Reading the header from the same snapshot should do, but it can be later than the cut, and it also carries `is_sealed`, on which a promotion relies.

**Test.** None but the seed, whose meaning changes with every commit.
