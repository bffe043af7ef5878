# While a partition had no leader, an export repeated all events every 15 s

- **Found by:** an independent test of the first 0.5.0 build.
- **How it showed:** Seven copies of each event after 100 s.
- **Cause:** The cursor cannot advance, so the stream was silent, and each new one began before the outage.
- **Fix:** The process drops the events that it has written. A heartbeat would also end the repeats, but would keep the export on a node that is cut off.
- **Cost:** The cluster still sends them again.
- **Test:** `TrackedSinkTest.runningExportDropsWhatANewStreamRepeatsUntilAGap`.
