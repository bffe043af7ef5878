# Searches in PostgreSQL hid that the history was off

- **Found by:** an independent test of 0.4.0.
- **How it showed:** With `search-database` and the level `off`, searches claimed to be complete and lacked every new instance.
- **Cause:** The gateway chose the external database before it tested the level, and the export still received cursors.
- **Fix:** The level `off` gives 400 with either index. Once it is on again, searches get 503 until the export has passed the gap.
- **Cost:** The rows from before cannot be searched while the level is `off`.
- **Test:** `IndexSearchesTest.refusesTheIndexFromBeforeTheHistoryWasTurnedOn`, `IndexRecoveryTest.externalIndexIsRefusedWithoutALevel`
