# An idempotency key of one batch suppressed a batch with another filter

- **Found by** an independent test of 0.4.0.
- **Symptom.** The incident resolutions of two instances with one key gave one batch, and the second incident stayed.
- **Cause.** The request id of a creation covered only its operation and `dryRun`.
- **Fix.** From feature level 5 the key of its stored response covers the whole definition. A first fix changed the id instead, which [applied a batch twice](finalize-forgets-batch-idempotency-key.md).
- **Test.** `BatchTest`.
