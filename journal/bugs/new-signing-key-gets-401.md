# A published key gets 401 for a minute

**Found by** an independent test of 0.4.0.

**Symptom.** One token arrived 2 s before the provider published its key. All tokens of that key then got 401 for 59 s. So did those of a new key without an id.

**Cause.** A missing key id caused one fetch, ever. A token without an id selected the old key, so none seemed to be missing.

**Fix.** The node fetches every second while a key was missing in the last minute, so a 401 rests on a current set. A token without an id whose signature fails counts as one of a missing key.
Answering 503 whenever the set is older than a second was rejected: a client with a longer backoff would never get the 401 that makes it renew its token.

**Cost.** Up to two requests a second per node at the provider, for a minute after such a token. That was already the bound.

**Test.** `JwtVerifierTest.keyThatIsPublishedAfterItsFirstTokenIsFetchedSoon` and `keyWithoutAnIdCanBeReplacedRepeatedly`.
