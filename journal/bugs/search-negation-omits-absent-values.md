# A negation on incidents, batches or variables omitted absent values

**Found by** an independent test of 0.4.0.

**Symptom.** `errorMessage`, `batchOperationId` and `variables` with `$neq`, `$notIn` or `$exists: false` listed no instance that lacked them.

**Cause.** The negation was inside `EXISTS (related row)`.

**Fix.** A condition that an absent value satisfies also holds for an instance without a related row. See [one meaning of a filter](../filter-meaning.md).

**Cost.** Such a search tests each instance, and can use no index.

**Test.** `IndexContract.answersRandomSearchesLikeTheModel`, whose model had the same mistake, and `FilterEquivalenceTest`.
