# A standby's node stopped while it replaced its backup

Found by `RandomArchiveTest`, seed 261, 15 minutes after the standby was added.

**Symptom.** `IndexOutOfBoundsException` in a partition's report, which stops the node. Nothing was lost.

**Cause.** The report summed the new backup's objects up to the applied position. Until the deletion of the old records is applied, that position is in the old backup's plan, which can be longer.

**Fix.** A position counts only in the plan with its base number. The seed is the test.
