# A resize forgot that a step back was confirmed

[A later fix](confirmed-step-back-counts-as-downtime.md) removes the verification of a step back: no step back counts as downtime.

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** Without a time service, the clocks went back by 30 s and `cluster confirm --time` followed. After a restart, a resize from 2 to 4 partitions and a restore, the timers of the moved slots were 30 s late.

**Cause.** `is_time_verified` belongs to the partition, and the offset to the slot. A move copied the offset without the flag, and the restart had ended the nodes' confirmation, so [the downtime](../verified-downtime.md) lacked the offset.

**Fix.** The flag says that the calendar time is not behind the true time. A target takes it from a verified source if its own calendar time has reached the source's, including the greatest possible age of the source's header.
For the same reason, a verified target stays verified when it receives the offsets of an unverified source. A flag per slot would have needed a new stored field.

**Cost.** None.

**Limit.** A restore or promotion does not carry the flag over, because no uptime has measured its downtime. Without a time service, the new cluster needs its own `cluster confirm --time`.

**Tests.** `UnmeasuredDowntimeTest.movedSlotsKeepAVerifiedCorrection`, `movedSlotsKeepAStepBackUnverified`.
