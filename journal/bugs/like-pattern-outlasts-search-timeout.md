# A costly pattern outlasted the timeout of a search

- **Found by:** an independent test of 0.4.0.
- **How it showed:** Two searches with a long `$like` blocked all others for two minutes.
- **Cause:** The timeout was checked every 10,000 instructions, and one LIKE of 80 ms is one instruction.
- **Fix:** A timer interrupts the connection, which SQLite notices at the next row. A search that has waited 8 s for a thread is refused without running.
- **Cost:** One timer for each search.
- **Test:** `SqliteIndexTest.costlyPatternEndsAtTheTimeout`
