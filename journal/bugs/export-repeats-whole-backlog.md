# An export that restarted during a backlog repeated all that it had written

- **Found by:** an independent test of 0.4.0.
- **How it showed:** 60,000 events, which were 28 s, instead of about 10 s.
- **Cause:** A backlog was read slot by slot, so the cursor advanced only at its end.
- **Fix:** It is read in [windows of two checkpoints](../event-gaps.md#windows).
- **Cost:** Two seeks per window for each slot with events in it. Feature level 5.
- **Test:** `EventSimulationTest.cursorAdvancesDuringABacklog`, `EventReaderTest.cursorFollowsTheResponsesOfALargeBatch`.
