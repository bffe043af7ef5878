# A fenced primary deleted the log that its successor was loading

**Found by** seed 645 of `RandomStoreFaultTest` with damage to an existing object, once that test's exception had been narrowed.

**Symptom.** A backup with `--keep 1` completed just after the fence. The primary deleted the log before it, which the standby had checked and not loaded. The operator deleted that backup, and the promotion never ended.
With the backup, the standby had to load all of it while neither cluster served.

**Cause.** The expiry ignored the fence.

**Fix.** A fenced primary starts no expiry. Its log stays, like that of any former cluster.

**Limit.** The log can still expire just before the fence. If the operator then deletes every backup, [no consistent state is left](damage-after-check-blocks-promotion.md).

**Test.** `StandbyDamageTest.fencedPrimaryKeepsTheLogThatItsSuccessorIsLoading`. `plannedSwitchPassesALogThatExpiresAfterItsCheck` relied on that expiry, so it now deletes the records itself, and also requires the reload.
