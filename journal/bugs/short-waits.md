# Waits shorter than a round trip starved a publication

**Found by** the project's own property test of correlation, which was then changed to excuse it. An independent model tester of messages showed it on real processes.

**Symptom.** An instance looped over a wait with a timeout of 50 ms, with 50 ms between the partitions. A publication stayed `DELIVERING` for as long as the loop ran.

**Cause.** The next wait is drained before the previous one's close leaves. The message therefore stayed live, and left for each wait just when its timer was free to end it.

**Fix.** After a wait has returned live messages, the channel drains no new wait of that process until their next delivery is answered. The delivery then drains its subscription itself, and precedes the
instance's held timer. Draining must not wait for settling, so such a delivery is answered at once: as deferred, which releases the other waits, or as ended. The latter shows the
instance's step, and is accepted only if its last undrained subscription is registered in this channel.

Treating the messages as buffered for the next wait was rejected, because the publication would be answered before the instance had settled. Holding timers until a delivery arrives needed a broadcast to release them.

**Cost.** New waits can be delayed by a round trip to another instance's partition, and by at most 1 s per return if that is unavailable. An instance can still miss the delivery if its wait also needs a slower slot for another key.

**Test.** `ShortWaitTest`. `CorrelationPropertyTest` again demands an answer to every attempt.
