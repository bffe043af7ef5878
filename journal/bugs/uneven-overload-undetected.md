# A loss of CPU was never refused

**Found by** the author of the change, with `chaos --scenario lose-cpu` on one node of 2 cores, before any release had it.

**Symptom.** The node served about 6,000 of 13,500 messages/s for 20 s. It refused nothing, and calls waited for up to 12 s. With `max-slowdown: 0s` it refused within 112 ms.

**Cause.** The detector added each window's growth of the queueing delay to a sum. Without new demand a window added at most 7 ms, but below an earlier peak of the rate it subtracted up to 50 ms.
A starved leader answers unevenly, so the sum stayed at 0 while the backlog grew. All tests had an even service rate, and no earlier peak. The run had no trace of the sum, so this cause is inferred from the test below.

**Fix.** The detector compares the backlog with its maximum, which no window's noise lowers.

**Test.** `OverloadTest.anUnevenLossOfCapacityAfterAPeakIsRefused`.
