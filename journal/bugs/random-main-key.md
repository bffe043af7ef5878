# A random main key defeated the idempotency key

**Found by** an independent model tester of messages.

**Symptom.** Each repeat of a creation started another instance if the main correlation key called `uuid()` or `random number()`.

**Cause.** The gateway chooses the slot from that key. It fixed the time of the evaluation but not its random bits, so the repeat reached a slot without the record.

**Fix.** The idempotency key seeds the bits. Treating every evaluation that draws bits as "no main key" was rejected: a costly expression draws a seed
even if it is deterministic, so it would have moved to another slot and missed the records of 0.2.0.

**Cost.** None. A record that 0.2.0 stored in a random slot cannot be found.

**Test.** `InstancePlacementTest.aRandomMainKeyDoesNotMoveAnIdempotentCreation`.
