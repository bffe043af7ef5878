# A search misses an idempotent creation of an earlier release (open)

**Found by** an independent model tester of operators' tools (`scripts/operator/upgraded-idempotent-creation-lacks-main-key.py`).

**Symptom.** Version 1 of a process has no main key, and version 2 has one. 0.1.0 or 0.2.0 creates version 2 with an `idempotency-key`.
After the upgrade, a search by the main key misses the instance, except while it waits for that key.

**Cause.** Such a creation is placed by version 1. Only 0.3.0 registers the created version's main key too, and does so at the creation.

**Why no exact fix exists.** The main key is a function of the start variables, which the earlier releases do not keep:

| Possible source | Content |
| --- | --- |
| The placement key and the slot | Derived from version 1's key, or from the idempotency key |
| The stored response of the creation | Has no variables, and expires after an hour |
| The root's variables | Current values, overwritten in place |
| The log | Truncated once the state is flushed |

An instance that starts with `orderId` "order-1" and sets it to "order-2" thus leaves the same data as one that starts with "order-2" and sets it again.
A search for "order-1" must return the first and not the second.

**Rejected, without an implementation.** Registering the current value in a pass over all instances. It would find those whose variable is unchanged,
but list the first instance above under a main key that it never had.

**Test.** `SearchFixtureTest.findsAnIdempotentCreationByTheMainKeyOfALaterVersion` is expected to fail, on that first instance as 0.2.0 wrote it.
[The upgrade's limits](../../docs/upgrade.md#state-of-earlier-releases) name the trigger.
