# One slow call stopped the other downloads of a restore

**Found by** seeds 215, 311 and 323 of `RepairSimulationTest.continuesAfterARestore`, whose load exceeded the test's 200 s.

**Cause.** A partition proposes its objects in order, and its 16 downloads included the finished ones that waited for an earlier one. The slowest of each 16 therefore set the rate,
and a failed call, which is repeated after a second, left the other threads idle. [The earlier fix](restore-uses-half-of-its-threads.md) had only doubled that window.

**Fix.** Only unfinished downloads count toward the 16, within 256 objects.

**Cost.** None in memory, which the loop's budget of 16 MiB bounds as before. That is also why objects of the default 2 MiB gain nothing; the small objects of an archive's records do.

**Test.** The three seeds failed before the change and pass with it, with the same timeout.
