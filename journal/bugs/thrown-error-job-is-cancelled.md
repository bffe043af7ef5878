# A job whose error ended a large scope was `CANCELED`

**Found by** an independent test of 0.4.0.

**Symptom.** Its events were `CREATED`, `ERROR_THROWN` and `CANCELED`.

**Cause.** A later transaction removed its element, and only the throwing one suppressed the cancellation.

**Fix.** The throw deletes the job once its element has ended.

**Cost.** None.

**Test.** `SnapshotEquivalenceTest.jobWhoseErrorEndsALargeScopeIsNotCancelled`.
