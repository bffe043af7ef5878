# A sorted search of user tasks changed at 1,000 open tasks

**Found by** an independent test of 0.4.0.

**Symptom.** It began to include completed tasks, and its earlier cursor got 400.

**Cause.** The gateway repeated the unchanged body on the index, which has other cursors and implies no state.

**Fix.** The repeat has the open states, and the engine's list has the order and the cursors of the index. Always using the index would have ended the fresh reads of the Node.js SDK's default search.

**Cost.** The cursor's format is in `SortedUserTasks` and in `Ordering`. A cursor of 0.4.0 for this search is refused.

**Test.** `FilterEquivalenceTest` compares the items and the cursors.
