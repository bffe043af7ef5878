# A merged index lacked the steps during the outage

- **Found by:** an independent test of the fixes.
- **How it showed:** Ten user tasks of old instances were completed while the index's node was down. After its return and the merge, none was found.
- **Cause:** The new index skipped the events of instances that it did not know yet, until their snapshots.
- **Fix:** During the repair of a gap, such an instance gets a placeholder row, and its entities are stored. My first fix continued the older file instead. It passed the test, but helped only if the node returned within the retention of events, and refused searches during its backlog.
- **Cost:** A load writes the rows that it used to skip. If such an instance is migrated from a definition that the index does not know yet, its ended rows from before are still omitted.
- **Test:** `IndexRecoveryContract.keepsWhatOlderInstancesDoBetweenAGapAndTheirSnapshots`.
