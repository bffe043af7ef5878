# A skipped item of a loop collected another item's result

**Found by** an independent test of the fix that counts a skipped item as completed. No release has it.

**Cause.** The output element and the completion condition resolved the missing result in an enclosing scope, where another item had merged its own.

**Fix.** Nothing tells that value from an ordinary variable of the process. So an item without a result counts as terminated if the loop reads such a variable, and its output is `null`, as in 0.4.0.

**Test.** `ModificationTest.skippedItemReadsNoResultOfAnother`.
