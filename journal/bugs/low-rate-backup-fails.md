# A backup at a low rate failed with "no progress"

**Found by** an independent test of 0.4.0.

**Symptom.** With `--rate 1` and 24 partitions, it failed after 60 s.

**Cause.** The partitions wait out the time of their last pages one after another, and only copied bytes counted as progress.

**Fix.** A base that becomes stored counts too.

**Cost.** None.

**Test.** `RestorablePointTest.backupAtALowRateCompletes`.
