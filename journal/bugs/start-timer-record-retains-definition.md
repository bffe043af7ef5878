# A deleted version without instances stayed on disk after a resize (fixed)

**Found by** an independent tester of the removal of definitions, before any release had it.

**Symptom.** Only version 2 has a start timer, and is removed. After a resize, the deleted version 3 was never removed.

**Cause.** A new partition skips version 2, so it has no `TIMER_START` marker and never updates the slot's `START_TIMERS` record. That record named version 3 in every scan.

**Fix.** The record is a reference only while it has a pending or invalid timer; no other record needs its definition. No cost.

**Rejected.** A marker for every skipped process would create such records for processes without timers, which become outdated when their slot moves to an older partition.

**Test.** `ReclamationTest.emptyStartTimerRecordKeepsNoDefinition` and `scripts/operator/start-timer-record-retains-definition.py`.
