# The index and batches lacked a main key that had not placed the instance

**Found by** an independent test of 0.4.0.

**Symptom.** After a start by a signal or a message, or an idempotent creation of a later version, only the engine's search found the instance by its main key.

**Cause.** Events and the matcher read the placement key. The main key was only in a subscription.

**Fix.** `Instance.findMainKey`. From feature level 5 the key is an attribute, because the subscription ends before the instance does. For an older instance it comes from the subscription, and the index keeps it at the end.

**Cost.** The key's bytes in each such instance. A row that 0.4.0 wrote keeps the placement key until the instance migrates or has a snapshot.

**Test.** `SnapshotEquivalenceTest.instanceThatASignalStartedHasItsMainKey`, and `FilterEquivalenceTest`.
