# A planned switch fenced the primary although the standby could not finish

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** Both clusters refused all calls, if the standby's clocks were 1.5 s apart or its feature level was lower. A failover did not end at the lower level either.

**Cause.** Only the lag was checked before the fence, and a record of a higher level counted as progress.

**Fix.** A promotion that waits for the primary is refused before its fence in both cases. With `--primary-stopped` the standby serves the last point of its own level.

**Cost.** The check is the standby's, so one that still runs 0.4.0 keeps the bug. That failover gives up what the archive has at the higher level. The command prints the time of its state, and a restore still has the rest.

**Test.** `ArchiveClockTest.promotionIsRefusedWhileTheStandbysClocksDisagree`, `standbyBelowThePrimarysLevelRefusesASwitchAndFailsOver`.
