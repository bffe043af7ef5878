# An instance that looped back by a random number lost its position

**Found by** an independent test of 0.4.0.

**Symptom.** 42 of 85 looping instances had gaps in their messages.

**Cause.** The next waits got their messages once a trial had ended the wait. The real delivery drew another number.

**Fix.** A trial fails if it draws a random number or reads the clock.

**Cost.** Such a wait takes a round trip of its own, as does one with an expression that is costly enough for another thread.

**Test.** `ParallelDeliveryTest.waitThatLoopsByChanceTakesConsecutiveMessages`.
