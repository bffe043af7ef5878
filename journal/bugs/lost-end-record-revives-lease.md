# A lost end record revived a withdrawn lease

**Found by** `RandomStoreFaultTest`, in 1 of about 5,000 seeds.

**Symptom.** After `backup unschedule`, the store lost the record of the end. A standby was promoted beside the serving primary.

**Cause.** The record before it, which states the lease, was then the newest.

**Fix.** The end is two records, so it outlasts the loss of any one object.

**Cost.** One write.

**Test.** `LeaseTest.withdrawalOutlastsTheLossOfTheNewestRecord`.
