# Turning the history off and on deleted unread events

- **Found by:** an independent test of 0.4.0.
- **How it showed:** A stopped export got none of 40 instances, with 2 KB of 4 GiB in use.
- **Cause:** Turning it on raised the deleted checkpoint, only to force a gap on every stream.
- **Fix:** Nothing is deleted. A stream sends all events up to that checkpoint, and then [its gap](../event-gaps.md).
- **Cost:** A running stream gets its gap when the partitions have closed the checkpoint, and not only the control group. Feature level 5.
- **Test:** `EventSimulationTest.stoppedConsumerGetsEveryEventAroundAPauseOfTheHistory`, `HistoryRulesTest.turningTheHistoryOnKeepsTheEvents`.
