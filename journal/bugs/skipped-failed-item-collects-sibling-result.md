# A skipped item whose output mapping had failed collected another item's result

**Found by** an independent test. No release has it.

**Symptom.** An item without an offer got an incident, was skipped, and had the price of its sibling in the output collection.

**Cause.** The check for variables of an enclosing scope exempted an item with a result. One whose mappings have failed has a result, but has set no variable.

**Fix.** The exemption needs a result that has passed its mappings, which is the rule that migrations use.

**Test.** `SkippedItemTest.skippedItemWhoseMappingHasFailedReadsNoResultOfAnother`.
