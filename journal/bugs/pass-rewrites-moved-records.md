# A pass on a nearly full disk rewrote one growing run (narrowed)

**Found by** a developer of an earlier release, who left an expected failure.

**Symptom.** Space returned only after repeated rewrites, and work was refused meanwhile.

**Cause.** The files of level 0 leave it a few at a time. Once levels 1 to 5 were taken, each further part was merged into level 2, so the cost grew with the square of their number.

**Fix.** A run that has two thirds of the size of the next older one is merged into it, which frees a level. The oldest run still waits until level 0 is empty.

| Reads per record for 12, 24 and 40 files, in a model | |
| --- | --- |
| Before | 7.4, 13.5, 21.5 |
| From equal sizes | 5.5, 6.7, 8.2; 9.4 in the test |
| **From two thirds** | 5.8, 6.7, 7.6; 8.6 in the test |
| From one third | 5.8, 7.1, 8.4 |

**Failed first.** Without any free space, the first version descended past skipped files, and so never ended its attempts: the maintenance thread looped. It now descends only from an emptied level.

**Remains.** Each step merges two runs, so the bound of seven reads is missed, and the last rewrite of the oldest run takes as long as before.

**Tests.** `StoreCompactorTest.passReadsEachRecordAtMostTenTimes`; `passReadsEachRecordAtMostOncePerLevel` is expected to fail.
