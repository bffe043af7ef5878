# A search by key omitted instances, and listed waits for signals

**Found by** an independent model tester of messages. The starts by signals and messages were found by reading the code.

**Symptom.** One instance with 150 waits hid all others. A signal's name matched as a correlation key. An instance was not found by its main key if a gateway with old metadata, an idempotency key,
a signal or a message with another key had chosen its slot.

**Cause.** The limit applied to scanned records. A signal's channel is stored under its name. Only the placement recorded a main key.

**Fix.** The scan continues until it has enough instances, and skips the subscribers of signals. A creation names the definition whose key the gateway evaluated. For another definition, and for a
start by an event, the partition evaluates the key. If it has not placed the instance, the instance subscribes to a reserved channel of that key, which reuses settlement, closes and the confirmation of hits.
Refusing the creation until the gateway has caught up would not have covered idempotency keys or events.

A timer start has no variables, and so no main key. A called instance is stored with its root, and is found only while it waits for the key.

**Cost.** Such a start takes an open and a close in the key's slot, and waits for that slot. Instances that earlier releases started are not registered.

**Test.** `KeySearchTest`.
