# A stream with a long job got no further jobs after a node's restart

**Found by** an independent model tester of client histories.

**Symptom.** After another node's restart, 6 of 9 streams with one unfinished job stayed open and got no second job.

**Cause.** A stream that is chosen to reconnect takes no job until its last one has ended, and that wait had no bound.

**Fix.** The relocation is given up after 5 s. Letting the stream take jobs until it happens to be idle was rejected: under load it never is.

**Cost.** Workers whose jobs take longer than 5 s are spread more slowly.

**Test.** `JobDeliveryTest.aStreamWhoseJobOutlastsItsRelocationGetsJobsAgain`.
