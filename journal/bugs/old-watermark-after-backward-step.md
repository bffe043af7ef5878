# After a backward step of the clocks, the old watermark deleted messages that a delayed wait had to take

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** With a step of 30 s during an outage, none of 10 waits took its message.

**Cause.** The watermark is a calendar time, and stood still from before the step. Once the calendar had passed it again, the purge added the slot's new offset.

**Fix.** A slot whose offset has ever grown ignores the watermark until it has changed three times since the engine learned of that offset. Subtracting the step until the watermark has passed it would stop the purge for as long as the error was large.
A running partition that has not followed the step still reports its bound in the old calendar.

**Cost.** After a backward step, such slots purge nothing for about 15 s after each change of leader.

**Test.** `PurgeBoundTest.watermarkFromBeforeABackwardStepPurgesNothing`.
