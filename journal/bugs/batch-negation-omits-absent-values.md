# A negation in a batch omitted absent values

**Found by** an independent test of 0.4.0.

**Symptom.** With `businessId: {"$neq": "a"}` the search listed 4 instances without a business id, and the batch cancelled none.

**Cause.** The matcher required some value that differs.

**Fix.** It requires that no value is equal. See [one meaning of a filter](../filter-meaning.md).

**Cost.** A stored batch of 0.4.0 with such a condition selects more after the upgrade.

**Test.** `FilterEquivalenceTest`.
