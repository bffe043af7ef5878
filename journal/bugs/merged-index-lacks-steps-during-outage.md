# A merged index lacked the steps during the outage

- **Found by:** an independent test of the fixes.
- **How it showed:** Ten user tasks of old instances were completed while the index's node was down. After its return and the merge, none was found.
- **Cause:** The new index skipped the events of instances that it did not know yet, and continued because it was newer.
- **Fix:** The file with the earlier gap continues while its next events are retained.
- **Cost:** Searches are refused until that file has read the events of the outage.
- **Test:** `IndexCopyTest.continuesTheFileWithTheEarlierGapWhileItsEventsAreRetained`.
