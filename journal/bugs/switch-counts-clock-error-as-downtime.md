# A lossless switch counted the primary's clock error as downtime

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** The primary's clocks were 80 s behind. After `standby promote --planned`, 30 of 30 timers of 75 s had fired after 9 s, and no buffered message correlated.

**Cause.** The standby took its own time less the primary's last one for downtime, as after a restore.

**Fix.** The standby records when the promotion began. The seal follows that, so a sealed header with an earlier time shows that the clocks differ. Its slots then continue from their last time, as they did from a primary that is ahead.

Counting from the promotion's start instead was rejected: the primary can seal long after it, and durations would end early by that wait.

**Cost.** One field of the metadata, from feature level 5. If the clocks differ, the seconds between the last cut and the finish do not count toward durations.

**Limits.** An error that is smaller than the wait for the seal, plus 1 s, still counts. A failover has no seal, and [no such bound](../verified-downtime.md#what-no-system-can-fix).

**Test.** `UnmeasuredDowntimeTest.sealedSwitchFromAPrimaryWithWrongClocksKeepsDurations`. Since no step back counts as downtime, that passes without this rule too, so `sealedSwitchFromAPrimaryThatSawNoStepKeepsDurations` detects the rule removal `sealed-time`.
