# A full disk's refusal told a repeat that it was not applied

**Found by** an independent test of [the refusal of job results](overwrites-fill-a-refusing-disk.md).

**Symptom.** The repeat of an acknowledged completion, with its `idempotency-key`, got "The request was not applied" while a follower's disk was exhausted.

**Cause.** The partition refuses on arrival, before it reads the stored result.

**Fix.** For a call with a key, the message says that an earlier call may have had an effect.

**Open.** The repeat gets its stored result only once the disk has space. Passing all keyed calls would let them fill the disk, and a refusal after the lookup, in the engine, was not built.

**Test.** `FiniteDiskTest.keyedPollsAreRefusedBeforeTheirFirstWrite` checks the message. `keyedRepeatGetsItsResultOnAnExhaustedDisk` is expected to fail.
