# `random number()` gave two instances the same value

**Found by** an independent model tester of BPMN.

**Symptom.** With 64 partitions, 26 of 30,000 values repeated in all digits.

**Cause.** The seed was a new key, XOR the reversed time. The time's low bits fell on the key's slot bits, and partitions have equal key counters.

**Fix.** The time is hashed before it is combined with the key.

**Cost.** None.

**Test.** `RandomNumberTest`.
