# `backup schedule --wait` never returned on a standby

**Found by** running step 3 of the standby's runbook as written.

**Symptom.** The command printed "Scheduled" and then nothing, until the promotion.

**Cause.** `--wait` waits for the schedule's first backup, which a cluster begins only once its restore has ended.

**Fix.** On a cluster that is being restored, the command says when the first backup begins, and returns. `StandbyCommandsTest` runs that step, and waits for the backup after the promotion.
