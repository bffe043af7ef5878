# A kill drops the audit records of applied changes

**Found by** an independent test of 0.4.0.

**Symptom.** The log's directory was missing for 0.2 s, and the node was killed 0.3 s later. None of 8 acknowledged cancellations had a line.

**Cause.** A call only queued its line, and nothing synced the file. A new process also appended to a line that a power loss had cut off, which spoiled its first record.

**Fix.** Both servers start an audited call's handler once its `request` line is synced. One sync serves all waiting calls. A failed write refuses them at once, and a stalled one after 5 s.
The requests that wait count against the log's 16 MiB. The writer looks at the file's last byte before each batch, which replaces the newline that it added after a failure.

**Cost.** One sync of the audit file before each deployment, intervention or operator command. Messages, creations and jobs are not audited. An unwritable log now refuses those calls at once, and not after 16 MiB.

**Measured cost.** Three one-node clusters with TLS ran on the same three cores of a busy machine: without an audit log, with a pipe, which is written but not synced, and with a file. The last two differ only by the sync.
A Node.js client set one variable on them in turn, in three rounds of 1.5 s after a warm-up. An append with a sync took 0.30 ms on that disk. Each cell has the lowest and the highest round.

| Call | Measure | No log | Pipe | File |
| --- | --- | --- | --- | --- |
| gRPC, 10 bytes, one caller | Median, ms | 1.07 to 1.14 | 1.34 to 1.52 | 1.61 to 1.79 |
| gRPC, 64 KiB, one caller | Median, ms | 1.83 to 2.16 | 2.35 to 2.43 | 2.68 to 2.99 |
| REST, 10 bytes, one caller | Median, ms | 1.16 to 1.26 | 1.40 to 1.47 | 1.62 to 2.01 |
| REST, 64 KiB, one caller | Median, ms | 1.41 to 1.67 | 1.88 to 1.93 | 2.17 to 2.22 |
| gRPC, 10 bytes, 32 callers | Calls/s | 7,874 to 8,855 | 6,707 to 7,593 | 5,834 to 6,683 |
| | Node's CPU per call, ms | 0.05 to 0.06 | 0.09 to 0.10 | 0.12 to 0.14 |
| REST, 10 bytes, 32 callers | Calls/s | 7,937 to 8,361 | 6,393 to 6,904 | 5,724 to 5,863 |
| | Node's CPU per call, ms | 0.09 to 0.13 | 0.14 to 0.15 | 0.16 to 0.18 |

So the sync adds one disk sync to a call, 0.3 to 0.4 ms here whatever its size, and takes 12 to 14% from the rate of 32 callers. The whole log adds 0.6 to 0.8 ms. The pipe's column includes the wait for the writer's thread, which 0.4.0 did not have; that release was not measured.

**Test.** `OpenCallAccessTest.callIsAppliedOnlyAfterItsRecord`; `AccessControlTest.unwritableAuditLogRefusesOnlyAuditedCallsAndLosesNoRecord` and `callMayStartOnceItsRecordFollowsThePartialLineOfAnEarlierProcess`. No test cuts the power.
