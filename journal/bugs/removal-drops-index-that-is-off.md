# A removal dropped an index that was off

- **Found by:** an independent test of the fixes.
- **How it showed:** With the level `off`, the removal of the index's node finished before the copy, and 20 ended instances were gone.
- **Cause:** A node held the index only while the index's consumer existed. Turning the index off deletes that, and so does a nearly full disk.
- **Fix:** The metadata remembers that deletion, and an index that is off counts as having a file.
- **Cost:** One field from level 5. The drain of a node that has no file waits for one empty copy.
- **Test:** `HistoryRulesTest.nodeHoldsAnIndexThatIsOffOrHasNoConsumer`.
