# A parallel loop could not migrate to a corrected completion condition

- **Found by** an independent test of the fixes.
- **Symptom.** A target whose condition read the process variable `threshold` was refused. 0.4.0 accepted it.
- **Cause.** The check against collecting a sibling's output also covered the variables of the completion condition, and takes each variable of an enclosing scope for a possible result.
- **Fix.** It covers only the output element. The condition reads the variables of the time of its evaluation.
- **Cost.** If the corrected condition newly reads a variable of the results, an item that completed before the migration sees the latest sibling's value, as in 0.4.0. Its own is not stored.
- **Test.** `MigrationTest.parallelLoopTakesACorrectedCompletionCondition`.
