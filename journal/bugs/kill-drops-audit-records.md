# A kill drops the audit records of applied changes

**Found by** an independent test of 0.4.0.

**Symptom.** The log's directory was missing for 0.2 s, and the node was killed 0.3 s later. None of 8 acknowledged cancellations had a line.

**Cause.** A call only queued its line, and nothing synced the file. A new process also appended to a line that a power loss had cut off, which spoiled its first record.

**Fix.** Both servers start an audited call's handler once its `request` line is synced. One sync serves all waiting calls. A failed write refuses them at once, and a stalled one after 5 s.
The requests that wait count against the log's 16 MiB. The writer looks at the file's last byte before each batch, which replaces the newline that it added after a failure.

**Cost.** One sync of the audit file before each deployment, intervention or operator command. Messages, creations and jobs are not audited. An unwritable log now refuses those calls at once, and not after 16 MiB.

**Test.** `OpenCallAccessTest.callIsAppliedOnlyAfterItsRecord`; `AccessControlTest.unwritableAuditLogRefusesOnlyAuditedCallsAndLosesNoRecord` and `callMayStartOnceItsRecordFollowsThePartialLineOfAnEarlierProcess`. No test cuts the power.
