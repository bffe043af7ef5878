# The audit log shows a filter on variables as an empty one

**Found by** an independent test of 0.4.0, as a lead.

**Symptom.** The record of a batch that selected by a variable read as "cancel all".

**Cause.** Every field named `variables` was removed, to keep values out of the log.

**Fix.** A filter keeps the names and operators of those conditions. **Cost.** None.

**Test.** `AccessControlTest.batchCreationIsDeniedToReadersAndAuditedWithoutVariables`.
