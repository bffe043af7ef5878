# One unreadable object stopped a standby or a restore

**Found by** an independent test of the changes after 0.4.0, which did not have the bug.

**Symptom.** The store answered 500 for one object. A standby ignored a newer backup and could not be promoted. A restore stayed in its check, and blocked that of an older backup.

**Cause.** The checks repeated every failure except an invalid file, as an outage.

**Fix.** After a failed read they list the backups. A read that fails for 20 s while these listings succeed refuses a restore, and is an obstacle that a standby passes with a newer backup.
A promotion does not end before such an object, because it may be intact. A timeout without the listing would make a standby delete its state after a long outage.

**Cost.** One listing for each failed read of a check.

**Test.** `StandbyDamageTest.failoverPassesAnUnreadableObjectWithTheNextBackup` and `failoverWaitsForAnUnreadableObjectThatNoBackupFollows`, `RestorablePointTest.restoreIsRefusedForAnUnreadableFileButNotForALongOutage`.
