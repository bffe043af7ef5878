# A move of the index dropped the history of ended instances

- **Found by:** an independent test of 0.4.0.
- **How it showed:** After `node drain`, a search found 0 of 20 ended instances, although the drained node still ran and had the file.
- **Cause:** The control group only named another node, which began an empty index.
- **Fix:** The new node [copies and merges](../index-move.md) the file of each former node, and a drain waits for that.
- **Cost:** Searches get 503 during the copy. Feature level 5.
- **Test:** `IndexRecoveryTest.drainWaitsUntilAnotherNodeHasCopiedTheIndex`, `IndexCopyTest`, `SqliteIndexTest.mergeKeepsTheHistoryOfTwoIndexes`, `HistoryRulesTest.formerNodeHoldsTheIndexUntilItIsCopied`.
