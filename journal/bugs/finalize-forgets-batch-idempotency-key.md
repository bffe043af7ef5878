# A batch that was repeated across the finalization of an upgrade applied twice

- **Found by** an independent test of the fixes.
- **Symptom.** The same request with the same `idempotency-key`, before and after `upgrade finalize`, modified each instance twice.
- **Cause.** From feature level 5 the gateway derived another request id, and nothing looked up the former one.
- **Fix.** The gateway derives the same id at all levels. From level 5 the partition stores the response under the id and a digest of the definition, and falls back to the id alone, as it does for the other operations that share a command.
- **Cost.** The digest omits `includes_called_instances`, which depends on the level. So the resolution of one instance shares its scope with a resolution whose filter is only that key.
- **Test.** `BatchTest.idempotencyKeySurvivesTheUpgradeAndThenCoversTheFilter`.
