# A slow store ended the lease

**Found by** an independent test of the changes after 0.4.0, which did not have the bug.

**Symptom.** With 11 s for each call of S3, a primary with a lease stopped serving.

**Cause.** A renewal read the marker, the fence and the marker in sequence, and the lease of 30 s counts from the first read.

**Fix.** The order only detects a mount that comes or goes. On S3 the marker and the fence are read concurrently.

A directory keeps the three reads, and at first still stopped the primary from 8 s per read, where 0.4.0 allowed 10 s. The lease now counts from the fence's own read, which is all that its safety needs,
and six renewals may be pending instead of three. With a duration r per read, a renewal leaves 30 s - 2r, and the longest interval between two is 3r - 25 s, so r may be 11 s.

**Cost.** One virtual thread for each renewal.

**Test.** `S3RequestTest.leaseRenewalTakesOneRoundTrip`, `LeaseTest.leaseCountsFromTheReadOfTheFence` and `renewalsKeepTheirIntervalWhileEarlierOnesArePending`.
