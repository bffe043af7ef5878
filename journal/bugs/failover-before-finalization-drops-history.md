# A failover before the finalization dropped the index's history

- **Found by:** reading the code, during the fix of [the same loss by a drain](drain-before-finalization-drops-history.md).
- **How it showed:** The index's node is down for `replace-after` at feature level 4. Another node loads a new index, and the first one's history is never merged.
- **Cause:** Level 4 cannot record the former node.
- **Fix:** From level 5, a node that has the cluster's index file but is not listed reports itself as a former node, and its file is copied and merged. That also recovers the files that moves under 0.4.0 have left.
  Keeping the index on the dead node was rejected: searches would stay down, and a control leader of 0.4.0 would move it anyway.
- **Cost:** Searches lack that history until the finalization, and get 503 during the merge after it.
- **Test:** `HistoryRulesTest.nodeReportsAFileThatTheIndexHasLeftBeforeTheFinalization`, and the end of `IndexRecoveryTest.drainWaitsUntilAnotherNodeHasCopiedTheIndex`.
