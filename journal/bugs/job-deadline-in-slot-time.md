# A job's `deadline` in the index was off by a step of the clocks

**Found by** an independent test of 0.4.0.

**Symptom.** After a step of 2 days, it preceded the job's creation.

**Cause.** The event had the deadline in slot time.

**Fix.** It subtracts the calendar's offset.

**Cost.** None.

**Test.** `SnapshotEquivalenceTest.uncaughtErrorKeepsItsCodeAndItsCalendarDeadline`.
