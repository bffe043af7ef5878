# A provider's new key under its former id gets 401 for up to a minute (open)

**Found by** an independent test of access, with a mock provider.

**Cause.** A failed signature starts a fetch only if the token's key id is unknown or absent.

**Why it is open.** The node cannot tell this token from a forged one without a fetch. `refusesInvalidTokensWithoutAFetch` requires 401 at once and no fetch for that very input, so that invalid tokens put no load on the provider.
Only one of the two can hold. The periodic fetch ends the refusals, so I kept that rule, and built nothing.

**Test.** `JwtVerifierTest.keyThatIsReplacedUnderItsIdIsFetched` is expected to fail.
