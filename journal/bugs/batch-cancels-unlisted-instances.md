# A batch cancelled instances that the search did not list

**Found by** an independent test of 0.4.0.

**Symptom.** With `errorMessage: {"$exists": false}` the search listed none of 5 instances, and the batch cancelled 4.

**Cause.** The search needed an incident without a message. The batch needed any element without an incident.

**Fix.** In both it means an instance without an open incident. See [one meaning of a filter](../filter-meaning.md).

**Cost.** None.

**Test.** `FilterEquivalenceTest`.
