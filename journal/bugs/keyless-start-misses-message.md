# An instance that a message without a key started during an outage missed its first message

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** A third of 24 instances, whose slots were cut off, waited for ever.

**Cause.** A start in another slot took its arrival as its logical time.

**Fix.** It takes the publication, [converted](../committed-times.md#rules) without a probe. A deferred start carries its delay.

**Cost.** None.

**Test.** `CommittedTimeTest.instanceOfAStartMessageWithoutAKeyBeginsAtThePublication`.
