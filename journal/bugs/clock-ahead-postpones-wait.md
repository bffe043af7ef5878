# After a backward step of the clocks, a delayed wait counted as later by that step

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** The message's partition had followed the step, and the instance's had not. None of 10 waits took its message.

**Cause.** The measured delay was clamped by the sender's calendar. My first replacement bounded the difference by the arrival alone, so a held copy was still late by its transit.

**Fix.** A command that seems to come from the future gets [a probe](../committed-times.md#rules) too, and the wait then counts from the probe's bound, which errs toward keeping the message.

**Cost.** While two partitions differ by 2 s or more, each delivery between them takes another round trip.

**Test.** `CommittedTimeTest.heldOpenFromAClockThatIsAheadKeepsItsMessage`.
