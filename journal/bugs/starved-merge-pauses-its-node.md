# A merge at nice 19 paused its whole node

**Found by** an independent test of 0.4.0.

**Symptom.** Beside other busy processes, safepoints took up to 1,730 ms to reach, and followers timed out 28 times in 100 s.

**Cause.** The merges had moved from native code to Java, and kept their priority. A garbage collection waits for every thread that runs Java code.

**Fix.** All compactions run at normal priority, and their rate limit makes them yield. An intermediate nice value would only scale the pause, which was still 184 ms at nice 0.

**Cost.** On a saturated machine, merges compete with requests. That was not measured.

**Test.** `CompactionSpaceTest.storeIsCompactedAtNormalPriority`, which replaces a test of one pool's name.
