# Workers behind a slow link waited for their jobs

**Found by** reading the code, after a wait of 15 s with a round trip of 300 ms.

**Symptom.** With a round trip above 100 ms and a commit above 10 ms, a job could miss an idle worker again and again.

**Cause.** A push waits for the answer to a ping, and was withdrawn after a fixed 100 ms. The late answer made the gateway eligible again, and by the next commit it was too old.

**Fix.** The timeout is 100 ms plus the last round trip. The suspicion that two workers could get one job this way was not confirmed: a withdrawn push has never
left the leader, and no job arrived twice in the test, with round trips of up to 800 ms.

**Cost.** After a gateway's stall of up to 3 s, its next failure is noticed later by that much, until a ping has measured again.

**Test.** `WorkerSimulationTest.workerBehindASlowLinkGetsEachJobPromptlyAndOnce`.
