# A thrown signal showed a step before it had taken effect

**Found by** an independent model tester of histories.

**Symptom.** One step began to wait for a key in another slot, and threw a signal that started another instance. That instance's worker replied
with a message without a TTL, which was acknowledged and lost in 50 of 50 cases.

**Cause.** Responses, jobs and closes waited for the instance to settle, but a thrown signal left with the step's first transaction.

**Fix.** The outbox sends a thrown signal only from a transaction that finds its instance settled or gone. Otherwise the send queues among the instance's held inputs.
The stored entry is unchanged, so a new term applies the same check, also to entries of earlier releases. A list of held signals in the instance
was rejected: a large multi-instance would rewrite it in every transaction.

**Cost.** One more transaction per thrown signal, which writes nothing. The signal waits while a slot that its step needs is unavailable.

**Test.** `HeldEffectTest.thrownSignalWaitsForTheWaitsOfItsStep`.
