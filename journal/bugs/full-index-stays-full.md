# A full index stayed full

- **Found by:** an independent test of 0.4.0.
- **How it showed:** After all instances were cancelled, searches still got 503, and the advice to raise the limit had no effect on a small disk.
- **Cause:** The writer refused to open while the index was full, so it never read the ends.
- **Fix:** A full index [reads ahead and deletes what ends](../full-index.md). The warning names both limits.
- **Cost:** A full index keeps reading events.
- **Test:** `SqliteIndexTest.fullIndexResumesOnceInstancesHaveEnded`, `fullIndexKeepsEveryOpenItem`
