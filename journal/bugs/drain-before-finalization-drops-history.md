# A drain before the finalization dropped the history

- **Found by:** an independent test of the fixes.
- **How it showed:** With all nodes upgraded from 0.4.0, a drain of the index's node succeeded, and searches lacked all 20 ended instances, also after the finalization.
- **Cause:** Level 4 cannot record the former node, so nothing copied its file, and nothing said so.
- **Fix:** Below level 5, a drain, a removal or `--index-node` is refused while the index's node runs. Leaving the index on the drained node would call a node safe to stop that is not.
- **Cost:** That one node is drained after the finalization, or once it is stopped, which drops the history as in 0.4.0.
- **Test:** `HistoryRulesTest.refusesAMoveThatWouldDropTheIndex`.
