# A timer that migrated to a dated cycle skipped the next occurrence

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** `R/PT5S` had fired once, and migrated to a daily cycle that began 10 s after the kept due time. That occurrence did not fire.

**Cause.** A due time that is no occurrence counted as the drift of release 0.1.0, and stood for the nearest one. [A migration](migrated-timer-keeps-source-cycle.md) creates the same state.

**Fix.** Only a record without the length of its wait, which 0.1.0 alone wrote, counts as drifted. Any other continues with the first occurrence after its firing.

**Cost.** A drifted timer of 0.1.0 that a clock correction has rewritten can fire once more in that interval.

**Test.** `MigratedCycleTest`.
