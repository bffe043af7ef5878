# One unsupported key keeps a withdrawn key valid

**Found by** an independent test of 0.4.0.

**Symptom.** After the provider had added an encryption key on the curve BP-256, the withdrawn signing key got 200 and the new one 503, through 70 fetches.

**Cause.** `JWKSet.parse` fails for the whole set, which counted as an outage.

**Fix.** Each key is parsed by itself, and skipped if that fails. **Cost.** None.

**Test.** `JwtVerifierTest.unsupportedKeyHidesNoOtherKey`.
