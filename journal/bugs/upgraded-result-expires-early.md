# The result of an upgraded instance expired before its idempotency key

**Found by** a model tester, as an unconfirmed lead. `scripts/operator/upgraded-result-expires-early.py` reproduces it.

**Symptom.** 0.2.0 accepted a creation with `awaitCompletion` and an `idempotency-key`. After the upgrade, a repeat got 409 once the instance had been ended for 2 minutes.

**Cause.** Only `has_idempotent_result` keeps a result for an hour, and records of formats 1 and 2 lack it.

**Fix.** An instance of those formats that stores a result counts as created with a key.

**Not fixed.** An instance that ended before the upgrade. The earlier release has deleted its result, or scheduled the deletion for 2 minutes after the end, and the result does not record its format.
The repeat starts no second instance, and its refusal names the first. [The upgrade's limits](../../docs/upgrade.md#state-of-earlier-releases) list this.
`StoredResultTest` shows it as an expected failure, on a state that the engine of 0.2.0 wrote.

**Cost.** The results of upgraded instances without a key stay on disk for an hour too.

**Test.** `IdempotencyScopeTest.keepsTheResultOfAnInstanceOfFormat2ForAnHour`.
