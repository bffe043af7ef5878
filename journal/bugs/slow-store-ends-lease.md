# A slow store ended the lease

**Found by** an independent test of the changes after 0.4.0, which did not have the bug.

**Symptom.** With 11 s for each call of S3, a primary with a lease stopped serving.

**Cause.** A renewal read the marker, the fence and the marker in sequence, and the lease of 30 s counts from the first read.

**Fix.** The order only detects a mount that comes or goes. On S3 the marker and the fence are read concurrently. A directory keeps the three reads.

**Cost.** One virtual thread for each renewal.

**Test.** `S3RequestTest.leaseRenewalTakesOneRoundTrip`.
