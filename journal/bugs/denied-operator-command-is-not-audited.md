# A denied operator command leaves no audit record

**Found by** an independent test of 0.4.0.

**Symptom.** `node remove`, `resize` and `backup create` with a reader's token were denied, and the audit log had no line.

**Cause.** Each command first calls `GetClusterView` and ends at its denial. That call is a read, and reads were never recorded.

**Fix.** A denial of any call that needs an operator is recorded. Recording all denials was rejected: a worker with the wrong role would fill the log with its polls, and so stop the audited calls.

**Cost.** None. The line names `GetClusterView`, and not the command.

**Test.** `AccessControlTest.deniedFirstCallOfAnOperatorCommandIsAudited`, `KeycloakTest.onlyAnOperatorResizesAndTheLogNamesIt`.
