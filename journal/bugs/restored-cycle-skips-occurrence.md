# After a rollback by deletion, a start cycle skipped its next occurrence

**Found by** an independent test of 0.4.0.

**Symptom.** A deletion in the second half of an interval dropped the next start.

**Cause.** The restored timer advanced as if it had just fired. `IntervalSchedule` took that time for a drifted firing of 0.1.0, and rounded it to the nearest occurrence.

**Fix.** `getResumedDueMillis` continues a cycle without a firing. A computed cycle and two corrections of clock errors had the same mistake.

**Cost.** None.

**Test.** `StartTimerTest.restoredCycleContinuesWithItsNextOccurrence`.
