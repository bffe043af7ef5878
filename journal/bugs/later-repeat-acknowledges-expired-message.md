# The repeat after a client's timeout acknowledges an expired message (open)

**Found by** an independent test of [the repeats of publications](delayed-repeat-changes-publication.md). 0.4.0 has it too.

**Symptom.** Messages to a gateway were held for 4.5 s. A publication with an idempotency key and a TTL of 3 s timed out at its client after 1 s. Its repeat got 200 at 4.5 s, and the next wait missed the message.

**Cause.** The cancelled call has no retry, and a repeat that begins over 500 ms after the publication gets the stored result unchanged.

**Attempt.** I let a repeat's retry revive a message that had expired since that repeat began. Its test in memory passed, but the script still lost 2 of 2 messages, so I did not keep it.
My guess, not traced: the retry runs just before the expiry, and its answer stays within a retry's limit.

**Left to try.** Any retry of a repeat could restart the TTL, but `repeatWithTheSameIdempotencyKeyDoesNotRestartTheTtl` requires the opposite for those inputs, since the first answer may have arrived.
Or the answer could carry the remaining TTL as its limit, which is a new field between nodes.

**Test.** `RetriedPublicationTest.retryOfALaterRepeatRevivesAMessageThatExpiredDuringIt` is expected to fail.
