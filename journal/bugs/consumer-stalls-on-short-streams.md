# A consumer made no progress on streams shorter than its linger

**Found by** the model that wrote the consumer, by reading. It was never reachable.

**Symptom.** If every stream failed before a batch was complete, nothing was written.

**Cause.** A failure of the stream discarded the responses that had already arrived.

**Fix.** The failure ends the batch, which is written first.

**Test.** `EventConsumerTest.advancesOnStreamsThatAreShorterThanTheLinger`.
