# A clock error deleted the history, also after its correction

- **Found by:** an independent test of 0.4.0.
- **How it showed:** After a step of 8 days and its correction, the index deleted each instance as it ended.
- **Cause:** A stream's time never decreased, and the retention counted by it. The step itself deleted all that it passed.
- **Fix:** The stream's time follows a correction. A step of over an hour counts toward the retention only a day later ([since replaced](lasting-clock-error-deletes-history.md)), which the table `history_time_step` records across restarts. Following it at twice the speed of the writer's monotonic clock was the first idea, but an export that runs for ten minutes a day would never catch up.
- **Cost:** After a downtime of over an hour, ended instances stay for up to a day longer. An error that lasts for more than a day still deletes them.
- **Test:** `EventSimulationTest.timeOfAStreamFollowsACorrectionOfTheClocks`, `IndexRecoveryContract.stepOfTheClocksCountsTowardTheRetentionOnlyAfterADay`.
