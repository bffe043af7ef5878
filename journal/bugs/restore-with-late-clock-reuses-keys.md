# A restore at the start of 2024 reused keys

**Found by** an independent test of 0.4.0.

**Symptom.** All 100 new instances had the keys of lost ones.

**Cause.** The counter follows from the time since 2024, and in the first minutes it is that of a cluster without a restore.

**Fix.** A finish before 2025 is refused. The counter is then above 2^43, which such a cluster does not reach. A comparison with the point's time would let one wrong clock at the backup block its restore. A wrong clock can still meet the counters of an earlier restore by chance.

**Cost.** None.

**Test.** `RestorablePointTest.restoreDoesNotFinishAtATimeWhoseKeysANewClusterUses`.
