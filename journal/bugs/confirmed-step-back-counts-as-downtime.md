# A wrong step back that was vouched for counted as downtime

**Found by** a comparison of the guarantees with those of 0.4.0, which did not have the bug.

**Symptom.** The clocks went back by 2 h in error, and `cluster confirm --time` followed. After a reboot of all machines with right clocks, timers of 1 h had fired.

**Cause.** [The fix for omitted downtime](restore-omits-downtime.md) took a step back for a correction once kernels or an operator had vouched for it.

**Why only one of the two can be fixed.** These histories give equal disks, clocks and confirmations, for any X and any D >= X:

| | Before the step | The step back by X | Downtime |
| --- | --- | --- | --- |
| A | Ahead by X | A correction | D |
| B | Right | An error, which ends in the outage | D - X |

Counting D ends the TTLs of B early, which loses messages, and the fault model allows B. Counting D - X makes the timers of A late, once.

| Option | Verdict |
| --- | --- |
| Trust only kernels, or only a step from a time that nobody had vouched for | B exists with each of them |
| Wait, and ask the operator which history it was | A new command, and an outage after a disaster for each cluster whose clocks were ever corrected |
| **Count D - X, as 0.4.0 did** | Chosen |

**A second reader checked the argument**, and looked for an input that differs. A forward step that the cluster saw before fits both: in B it corrected clocks that were behind.
No monotonic clock spans a reboot of all machines, or the time between a backup and its restore. The store's timestamps would, but the fault model lets its clock step with the others. The argument holds.

**Fix.** `is_time_verified` is deleted, with [its transfer in a resize](resize-forgets-confirmed-time.md). So a restore or a promotion has no confirmation to drop either.

**Cost.** History A is open again with a confirmation, as it always was without: `downtimeCountsAfterAVerifiedCorrection` is expected to fail.

**Tests.** `UnmeasuredDowntimeTest.returnFromAConfirmedStepBackIsNoDowntime` and `UndetectedClockErrorTest.rebootAfterAConfirmedWrongStepBackFiresNoTimer`.
