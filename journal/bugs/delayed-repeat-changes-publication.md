# A delayed repeat revived an acknowledged message, or replaced its result by an error (partly open)

**Found by** an independent test of the [fixes that restart a TTL](expired-message-is-acknowledged.md). No release has it.

**Symptom.** A publication with an idempotency key and a TTL of 700 ms got 200. Its repeat followed at once through another node, whose answer was delayed by 1.1 s.
An instance then took the message after its expiry. If a later message had been taken instead, all further repeats got 500 and the advice to publish again.

**Cause.** A retry counted as one of the publishing call if it was issued within 500 ms of the publication. In the mirrored case, which I found by reading, the first call is the delayed one, and its retry did the same to a message that the repeat had acknowledged.

**First fix, undone.** Only the call with the message's exact issue time could restart its TTL, and only until another call had got the stored result. The script passed.
The next tester repeated a call before its answer, and paused the gateway: neither answer had reached the client, no retry restarted the TTL, and both calls acknowledged an expired message. That loss is worse than the bug.

**Why the revival stays.** The leader sees a first call, a repeat, and the repeat's retry. The first answer may have reached the client, or its client may have given up. Those inputs are equal, so the error keeps the message.

**Fix of the false error.** Only the call with the message's exact issue time replaces the stored success, and only until another call has got it. The stored result takes the repeat's call id as a mark, from feature level 5. The retry itself ends with an unknown outcome.

**Cost.** A repeat of a publication with a TTL reads its message, and the first one writes a record.

**Remainder of that error.** Two calls that are issued in the same millisecond count as one. Below level 5, the mirrored case remains.

**Tests.** `RetriedPublicationTest.retryKeepsTheSuccessThatAConcurrentCallHasGot` and `retryOfEitherConcurrentCallRevivesTheMessage`. `retryRevivesNoMessageThatAConcurrentCallHasAcknowledged` is expected to fail.
