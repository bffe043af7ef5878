# An archive without a backup was reported as restorable

**Found by** an independent test of 0.4.0.

**Symptom.** After `backup delete` of the only one, the status and the metric showed a current point.

**Cause.** `has_base` was set once per chain.

**Fix.** The control leader reads the newest base every 10 s. Without one it reports the newest point that is left, and starts a backup.

**Cost.** A listing and a read every 10 s.

**Test.** `RestorablePointTest.deletionOfTheArchivesOnlyBackupEndsItsPointsAndStartsAnother`.
