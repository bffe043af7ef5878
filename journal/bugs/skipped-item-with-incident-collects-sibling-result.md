# A skipped item whose output element had failed collected another item's result

**Found by** an independent test of [the fix for a failed mapping](skipped-failed-item-collects-sibling-result.md). No release has it.

**Symptom.** An item completed without a price, and its output element raised an incident. A sibling then merged its price, and the skip collected that for both.

**Cause.** Any result that had passed its mappings exempted the item from the check for variables of an enclosing scope, although the incident shows that the result did not suffice.

**Fix.** An item with an incident is never exempt. Only one that waits for its end listener is, whose completion would read the same values.

**Test.** `SkippedItemTest.skippedItemWhoseOutputElementHasFailedReadsNoResultOfAnother`.
