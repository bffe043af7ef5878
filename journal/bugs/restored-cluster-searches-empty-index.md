# A restored cluster searched its empty index

- **Found by:** an independent test of 0.4.0.
- **How it showed:** For 1.2 s after `restore finish`, searches answered 200 with no instance.
- **Cause:** The index of the empty cluster was complete until its writer had stored the gap.
- **Fix:** Each search compares its snapshot's cursor with the cluster's lineage, and with the checkpoint at which the history was last turned on.
- **Cost:** After a restore, searches begin up to 10 s later.
- **Test:** `IndexSearchesTest.refusesTheIndexFromBeforeARestore`
