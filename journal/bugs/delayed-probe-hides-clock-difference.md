# A delay hid the difference of two partitions' clocks

**Found by** a comparison of the guarantees with those of 0.4.0, which promised that a wrong clock makes a wait count as at most 2 s earlier.

**Symptom.** A sender's clock was 20 s behind, and commands took 25 s. A wait took a message that had expired 2.5 s before its start. An instance of a start message without a key did so without any delay.

**Cause.** [A probe](../committed-times.md) bounds the difference only by its round trip, and any round trip was accepted. A start in another slot had no probe.

**Options.** Equal clocks with a delay of 10 s each way have the readings of clocks that differ by 5 s, with delays of 15 s and 5 s. While such a delay lasts, a rule must give up the bound, the message or progress.

| Option | Outcome |
| --- | --- |
| Count the wait as at most 2 s before the command's arrival, much as 0.4.0 did | Loses messages with equal clocks. Not built |
| Repeat each probe that took over 2 s | Built first. It keeps the bound always, but a lasting delay alone then stops deliveries: eight cases of `CommittedTimeTest`, `LateTimerTest` and `TimerOrderTest` never ended |
| Accept the second slow probe | Two delays break the bound, and each lasting delay costs further round trips. Not built |
| **Repeat a slow probe while the control leader sees times that differ** | Chosen |

**Fix.** Reports carry each partition's time, and `TimeComparison` sets a flag in the metadata. Starts in other slots get probes too.
The time in both partitions' queues is left out of the round trip. Otherwise a queue of over 2 s would repeat all its probes, and never shrink.

**Cost.** 8 bytes per report, and one reading of the monotonic clock per command between slots. While clocks differ, a link with a lasting round trip of over 2 s stops its waits.

**Open.** For up to 6 s after the times begin to differ, and while the control group is down, the flag is old. Level 4 has no probes.
The guarantee briefly made that an exception, and has the unconditional bound of 0.4.0 again: the case is a bug. A second reader found no fix that ends it. Accepting a slow probe only after a recent agreement would stop deliveries over a slow link while the control group is down, and still miss a difference that the same delay hides from the control leader.

**Tests.** `CommittedTimeTest.delayedProbeDoesNotHideADifferenceOfTheClocks`, `HeldEffectSimulationTest.metadataShowsADifferenceBetweenTwoPartitionsClocks`. `differenceThatTheClusterHasNotSeenChangesNoResult` is expected to fail.
