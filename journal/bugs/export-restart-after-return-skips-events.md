# An export that restarted after a return skipped events

- **Found by:** reading the code, during the fix of [the return without a gap](export-returns-to-source-without-gap.md).
- **How it showed:** An export returns from a restored cluster to its source, and gets a `RESTORED` gap, so its consumer discards all after the fork. If it restarts before it has caught up, it continues after the cursor that it had acknowledged before it left, without a gap.
- **Cause:** The acknowledged cursor only grew. The state file's earlier cursor looked like an outdated file, and was ignored.
- **Fix:** A `RESTORED` gap takes the acknowledged cursor back to its own. If the consumer never receives that gap, its state file causes the same one again.
- **Cost:** If it also loses that file meanwhile, events are repeated.
- **Test:** `HistoryRulesTest.returnFromARestoredClusterTakesTheAcknowledgedCursorBack`.
