# A second past date in a loop made an outage drop a message

**Found by** an independent test of 0.4.0.

**Symptom.** After a kill, an instance with two past dates in a sequential multi-instance missed the message behind it. One with a single date took it.

**Cause.** The second firing of an event at one logical time counted as an endless cycle, and advanced the clock to the real time.

**Fix.** An event repeats 50 times at one logical time. Only then does each further repetition advance the clock.

Some bound must remain for a cycle of gateways. No rule can tell whether it ends, and while it keeps its logical time, it holds the purge of the whole cluster and the signals that its process catches.

| Bound | Outcome |
| --- | --- |
| 100 | A loop over a throw event held the watermark for over 5 s (`PurgeBoundTest`) |
| 50 or 32, one repetition per tick | A loop over `PT0S` delayed a signal by 1.1 s (`SignalAfterTimerTest`) |
| **50, without waiting for a tick** | Both pass |
| None for a multi-instance, which is finite | The calls of an instance with 100,000 items, and the signals that it catches, would wait for all of them. It needs one time for the order of inputs and another for waits |
| An incident at the bound | Not built. Endless loops over `PT0S` work today |

**Beyond the bound,** the wait behind a longer multi-instance still missed its message. The clock now only orders the inputs there, and the token keeps its own time, as in [a late step](../committed-times.md).
That applies to each repetition for a new item of a multi-instance that was active at the previous one, which the elements' keys show. Only finitely many such repetitions can follow each other.

I first tried one rule for all loops: each repetition adds its real duration and an eighth more, so that an endless cycle catches up slowly. It passed for gateway cycles too, but after an outage of an hour
a loop over `PT0S` held the purge of the whole cluster for what would be eight hours (`PurgeBoundTest.loopOverAZeroDurationDoesNotHoldTheWatermark`). Any faster catch-up brings the bug back for a longer cycle.

**Cycles of gateways and signal throws.** That attempt treated two kinds of cycle alike. One that changes no variable outside its own repetition can be ended only by an input or by the real time, so the real time is right for it, and both tests of the purge are of that kind.
After 50 such repetitions the token takes the real time. Any other cycle keeps its delay: a repetition adds its real duration, unless that is 500 ms or more and so contains an outage. Without an outage, nothing changes.

| Option for a cycle that changes a variable | Outcome |
| --- | --- |
| Keep the token's time fixed, and raise an incident at a limit | Not built. An endless loop that counts its rounds would get an incident without any fault |
| Compare the hashes of two repetitions' writes | Not built. Two tokens with equal counters look like one that stands still |
| **Keep the delay** | Chosen. An endless one holds the purge by the length of its outages, which costs only disk space |

At feature level 4, each loop still takes the real time at the bound.

**Cost.** Such a multi-instance holds the purge until it ends, if its process catches messages, and an endless counting cycle holds it back by its outages until it takes a message. An endless loop over a past date takes 50 further transactions after each input of its instance.

**Test.** `CommittedTimeTest.repeatedPastDatesTakeNoLogicalTime`, `anyNumberOfRepeatedPastDatesTakesNoLogicalTime`, `finiteCycleOverAPastDateTakesNoLogicalTime`, `finiteCycleOverASignalThrowTakesNoLogicalTime`, `outageInACycleBeyondItsLimitTakesNoLogicalTime`,
`endlessCountingCycleHoldsThePurgeBoundOnlyByItsOutage` and `endlessCycleAroundAMultiInstanceReleasesThePurgeBoundAfterAnOutage`.
