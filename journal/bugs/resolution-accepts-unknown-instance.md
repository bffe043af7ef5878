# The resolution of an unknown instance's incidents got 200

**Found by** an independent test of 0.4.0.

**Cause.** The call is a batch with a filter on the key. A lookup in the gateway alone would give 404 to a repeat with an `idempotency-key` after the instance's end.

**Fix.** From level 5 the gateway looks the instance up, and marks the creation if it is missing. The engine answers a repeat from its record, and refuses any other.

**Cost.** One more round trip for this call.

**Test.** `BatchContractTest.refusesTheResolutionOfAnUnknownInstance`.
