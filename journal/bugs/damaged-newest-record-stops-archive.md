# A damaged newest record stopped the archive for 30 minutes

**Found by** `RandomStoreFaultTest`, in 10 of its first 600 seeds.

**Symptom.** A promotion waited for a last cut that did not come.

**Cause.** Each partition reads its position from that record, and repeated the read as in an outage.

**Fix.** If the store has its marker, a missing or damaged record is a gap at once.

**Cost.** None.

**Test.** `RestorablePointTest.archiveBeginsAgainAtOnceIfItsNewestRecordIsDamaged`.
