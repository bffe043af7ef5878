# A token with a null or empty subject is accepted

**Found by** an independent test of 0.4.0, as a lead.

**Symptom.** A signed token with `"sub": null` or `""` was valid, so its audit records named nobody.

**Cause.** Nimbus checks only that a required claim's name is present.

**Fix.** `sub` and `exp` must have values. **Cost.** None.

**Test.** `JwtVerifierTest.refusesInvalidTokensWithoutAFetch`.
