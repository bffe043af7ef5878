# An idempotency key of one batch suppressed a batch with another filter

- **Found by** an independent test of 0.4.0.
- **Symptom.** The incident resolutions of two instances with one key gave one batch, and the second incident stayed.
- **Cause.** The request id of a creation covered only its operation and `dryRun`.
- **Fix.** From feature level 5 it covers the whole definition. Below, old and new gateways must derive the same id.
- **Cost.** A creation that is sent before the upgrade is finalized, and repeated after that, creates a second batch.
- **Test.** `BatchSelectionTest`.
