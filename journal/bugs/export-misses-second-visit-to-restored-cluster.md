# An export got no gap on its second visit to a restored cluster

- **Found by:** an independent test of the fixes, by reading.
- **How it showed:** After a restore, a return to the source and a second switch to the restored cluster, the consumer kept the source's events and lacked those that it had discarded.
- **Cause:** A restored cluster's checkpoints are far above its source's. So the state file's cursor preceded the acknowledged one, and was taken for outdated.
- **Fix:** The file also has the greatest checkpoint that it has ever had, and that decides whether it is outdated. Believing every cursor of another cluster would let an outdated file discard valid events.
- **Cost:** The field `ReadRequest.max_written_checkpoint`, which 0.4.0 ignores.
- **Test:** `EventReaderTest.lowerCursorOfTheSourceOpensAGapUnlessItIsOutdated`, `TrackedSinkTest.remembersItsGreatestCheckpointAcrossARestore`.
