# A snapshot lacked the values of a scope beyond 4 MiB

**Found by** an independent test of 0.4.0.

**Symptom.** After a move of the index, a search by value found 598 of 700 variables.

**Cause.** The rest was written as truncated and empty.

**Fix.** The snapshot's task carries the remaining names into further transactions. They are not stored, because a lost task begins again.

**Cost.** A snapshot reads all values of such a scope.

**Test.** `SnapshotEquivalenceTest.snapshotHasEveryVariableOfALargeScope`.
