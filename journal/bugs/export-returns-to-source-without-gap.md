# An export returned to the source cluster without a gap

- **Found by:** an independent test of the fixes.
- **How it showed:** After an abandoned restore, its consumer lacked the source's 10 instances and kept the 10 of the restored cluster.
- **Cause:** The file of the present cluster was always continued, although the output had received another cluster's events since.
- **Fix:** A newer file of the same export is continued. See [the rule](../export-state-files.md).
- **Cost:** None.
- **Test:** `DefaultStateFilesTest.returnToTheSourceContinuesTheFileOfTheAbandonedCluster`.
