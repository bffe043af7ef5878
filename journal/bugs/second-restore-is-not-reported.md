# A second restore of one backup was not reported

- **Found by:** an independent test of 0.4.0.
- **How it showed:** An export that had followed the first restore got `NEW_CONSUMER`, and one to PostgreSQL exited for good.
- **Cause:** A cursor was related only to the cluster itself and to its direct source.
- **Fix:** A cursor lists its cluster's ancestors, and the gap is at the earlier cut in the last common one. The index stores them in a new table, so its format version stays.
- **Cost:** About 20 bytes per ancestor in each cursor. Feature level 5.
- **Test:** `HistoryRulesTest.cursorOfARelativeGetsAGapAtTheFork`, `IndexRecoveryContract.storesTheAncestorsOfItsCursorInTablesOfThePreviousRelease`.
