# A restore into one partition used half of its node's threads

**Found by** seeds 20 and 44 of `RepairSimulationTest.continuesAfterARestore`.

**Symptom.** The restore of 3,194 and 4,810 small objects took 245 and 293 s, and the test allows 200 s.

**Cause.** A partition overlapped 8 calls, and the slowest simulated store takes 350 ms for one: 23 objects a second. A node has 16 threads for the store.

**Fix.** The check and the load of a restore overlap 16 calls. Uploads keep 8. The time is still proportional to the objects, so a seed with twice as many would fail again.

**Cost.** None in memory, which the loop's budget bounds.

**Test.** Seed 20 failed before the change and passes with it, with the same timeout.
