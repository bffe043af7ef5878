# A repeated `local start` drops the history level

**Found by** an independent test of 0.4.0.

**Symptom.** After a first attempt on a busy port, the cluster had the level `instances` instead of the given one.

**Cause.** The files of the failed attempt made the cluster look old.

**Fix.** A file marks the directory until the level is set.

**Cost.** None.

**Test.** `LocalStartTest.startAfterAFailedOneSetsTheHistoryLevelInASessionOfItsOwn`.
