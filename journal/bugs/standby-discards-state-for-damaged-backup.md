# A standby deleted its state for a damaged backup

**Found by** an independent test of 0.4.0.

**Symptom.** It could then not be promoted, and with `--keep 1` no intact copy was left.

**Cause.** Only the first backup was checked before its load.

**Fix.** The control leader reads every object of a backup before it replaces the point, and skips a backup while its damaged file stays so. From level 5, an outage or a full disk at a partition no longer counts as a reason to replace the state.

**Cost.** One further read of the backup, by one node.

**Test.** `StandbyDamageTest.standbyKeepsItsStateIfTheBackupAfterAGapIsDamaged`.
