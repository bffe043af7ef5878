# A batch reported a large instance of another process as a failed item

- **Found by** an independent test of 0.4.0.
- **Symptom.** With `hasIncident` beside an `$or` of process ids, an instance of over 10,000 elements that no alternative matched failed.
- **Cause.** `InstanceMatcher` listed the elements before it evaluated the alternatives.
- **Fix.** It first evaluates all conditions that need no elements.
- **Cost.** None.
- **Test.** `BatchTest.largeInstanceThatNoAlternativeMatchesIsNoItem`.
