# A pause during a delivery made an instance miss its next message

**Found by** an independent test of 0.4.0.

**Symptom.** After a pause of 12 s, 16 to 25 of 32 instances had taken a message from another slot, and waited for ever for the next one, which had expired in the pause.

**Cause.** The next wait began at the arrival of the delivery, less only the delay before its sending.

**Fix.** [A wait begins at the committed time](../committed-times.md) of the publication.

**Cost.** A delivery that seems 2 s old takes another round trip.

**Test.** `OutageEquivalenceTest` with `HELD_COMMANDS`, and `CommittedTimeTest.waitBehindAHeldBufferedDeliveryBeginsAtTheStartOfTheInstance`.
