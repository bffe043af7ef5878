# After an earlier clock error, a restore or a reboot omitted downtime

[A later fix](confirmed-step-back-counts-as-downtime.md) removes the verification of a step back: no step back counts as downtime.

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** After a restore, overdue timers waited and expired messages correlated. It needed a step back at any earlier time, or a step forward that the partitions were ignoring. A reboot of all machines did the same.

**Cause.** Each positive offset was subtracted from the downtime, for good, in case the clocks had returned from an error. After an unconfirmed time, no downtime counted at all.

**Fix.** The header has the size of a suspected lag, and whether verified clocks have shown the time since its step back. [One rule](../verified-downtime.md#a-stored-time-that-was-wrong) uses both, for restores and reboots.

**Cost.** Two fields of the header, from feature level 5, which are absent without a clock error. A partition with an unverified offset reads its voters' clocks once more a second.
If kernels or an operator vouch for clocks that went back wrongly, their return during a reboot of all or a restore now counts as downtime.

**Not fixed.** A correction that neither kernels nor an operator have verified, as in the first form of the test's script. It has the same readings as an error that ends with the outage, where counting it would drop messages.
`downtimeCountsAfterAnUnverifiedCorrection` is expected to fail, and `returnFromAnUnverifiedStepBackIsNoDowntime` is the other history.

**Test.** `UnmeasuredDowntimeTest`, and the rule removal `stored-time-lag`.
