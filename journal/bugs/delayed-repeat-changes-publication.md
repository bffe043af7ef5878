# A delayed repeat revived an acknowledged message, or replaced its result by an error

**Found by** an independent test of the [fixes that restart a TTL](expired-message-is-acknowledged.md). No release has it.

**Symptom.** A publication with an idempotency key and a TTL of 700 ms got 200. Its repeat followed at once through another node, whose answer was delayed by 1.1 s.
An instance then took the message after its expiry. If a later message had been taken instead, all further repeats got 500 and the advice to publish again.

**Cause.** A retry counted as one of the publishing call if it was issued within 500 ms of the publication. In the mirrored case, which I found by reading, the first call is the delayed one, and its retry did the same to a message that the repeat had acknowledged.

**Fix.** Only the call with the message's exact issue time may restart its TTL, and only until another call has got the stored result. The message's record already had that time. The stored result takes the repeat's call id as a mark, from feature level 5.

**Cost.** The first repeat of a publication with a TTL reads its message and writes one record.

**Remainder.** Two calls with one idempotency key that are issued in the same millisecond still count as one. Telling them apart needs a new stored field. Below level 5, the mirrored case remains.

**Tests.** `RetriedPublicationTest.retryRevivesNoMessageThatAConcurrentCallHasAcknowledged` and `retryKeepsTheSuccessThatAConcurrentCallHasGot`. All six cases fail without the fix.
