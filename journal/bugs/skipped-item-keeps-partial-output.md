# A skipped item that counted as terminated had an output

**Found by** an independent test. No release has it.

**Symptom.** The completion condition failed without the item's result, and the collection had an output that was computed without that result instead of `null`.

**Cause.** A loop stores the output before it evaluates the condition, and the skip did not undo that.

**Fix.** The skip resets the output. An item that has its result, and an incident of the condition, keeps the output of that result.

**Test.** `SkippedItemTest.skippedItemWhoseCompletionConditionFailsHasNoOutput`.
