# A job whose error was not caught had no `errorCode`

**Found by** an independent test of 0.4.0.

**Symptom.** A search by the code found nothing.

**Cause.** The following `FAILED` event had no code.

**Fix.** It has the code.

**Cost.** None.

**Test.** `SnapshotEquivalenceTest.uncaughtErrorKeepsItsCodeAndItsCalendarDeadline`.
