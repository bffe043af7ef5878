# An export took the state file of a drill

- **Found by:** an independent test of the fixes.
- **How it showed:** After a restore of production, its export got the cut of the drill's older backup, so its consumer discarded valid events.
- **Cause:** Of the files of related clusters, the last modified one was continued.
- **Fix:** The cluster that shares the most history decides, unless the same export has read another since. See [the rule](../export-state-files.md).
- **Cost:** None.
- **Test:** `DefaultStateFilesTest.ignoresTheNewerFileOfADrill`.
