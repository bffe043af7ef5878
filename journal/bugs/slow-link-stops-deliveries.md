# With equal clocks, a slow link stopped deliveries

**Found by** an independent test of ff91b5484. No release has it.

**Symptom.** One node's output was delayed by 2.3 s. A message for an instance on another node was not delivered until the delay ended.

**Cause.** `TimeComparison` took a lasting delay of a report for [a late clock](delayed-probe-hides-clock-difference.md). Its flag then made each probe over that link repeat. A report's time also dated from before its commit.

**Fix.** The control leader's answer carries its monotonic time, and the next heartbeat returns that, plus the time since its arrival. This bounds the heartbeat's delay.
The flag is set only for a difference that this bound cannot explain, and cleared only once the times agree, so a delay changes it in neither direction. The report's time is read after the commit.

**Cost.** About 8 bytes per heartbeat and answer, from feature level 5. A difference that begins during a lasting delay, and is smaller than that round trip plus 1.5 s, can stay unseen.

**Test.** `HeldEffectSimulationTest.lastingDelayNeitherShowsNorHidesADifferenceOfClocks`. None covers the slow commit.
