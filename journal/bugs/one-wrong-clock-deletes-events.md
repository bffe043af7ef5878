# One wrong clock deleted the retained events

- **Found by:** an independent test of the first 0.5.0 build.
- **How it showed:** With a control leader whose clock was 2 hours ahead, a new export got none of 300 instances that were 2 minutes old.
- **Cause:** The retention took the leader's own clock for the present. A clock that was behind backdated every segment for good.
- **Fix:** A checkpoint has the voters' agreed time, or continues the last one by the monotonic clock. A step back, or forward by over a minute, moves the segments' times with it, so an error of a majority deletes nothing either.
- **Cost:** A downtime of the control group does not count toward the retention of events.
- **Test:** `HistoryRulesTest.clockErrorShortensNoRetention`, `EventSimulationTest.timeOfACheckpointIgnoresTheWrongClockOfTheControlLeader`.
