# After a clock's correction, `restore --time` loaded later work

**Found by** an independent test of the first 0.5.0 build. 0.4.0 has it too.

**Symptom.** A clock that was 120 s late was corrected without a time service. A restore up to a time by that clock had 10 instances from 5 s later.

**Cause.** The partitions ignore such a step for 10 minutes, and the points had only their time.

**Fix.** The headers in a point already have the size of the ignored step. `--time` now selects only points that precede it by both times. The end of an ignored step counts as a step back for the bisection.
Storing the later time as the point's own was rejected: retention uses that, and [a wrong clock would delete the archive](wrong-clock-deletes-archive.md).

A second independent test showed that this held only if the nodes restarted after the step: a running node ignores the step itself, so no header has it.
Heartbeats now carry the step that their node ignores, and each point stores the one of most control voters. The control leader's own was rejected, because one wrong clock would then change the selection.

**Cost.** If the step was an error, a time within it selects the last point before the step, or earlier by its size. The command prints that point's time. Level 4 stores no such size.

**Tests.** `ArchiveClockTest.timeSelectsNoLaterWorkAfterAnUnverifiedCorrectionOfALateClock`, `timeSelectsNoLaterWorkAfterACorrectionUnderARunningNode`, `pointHasTheStepThatAMajorityIgnores` and `timeSelectsItsPointAfterTheEndOfAnIgnoredStep`.
