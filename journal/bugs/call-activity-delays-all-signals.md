# A long step in a process with a call activity delayed all signals

**Found by** a review of the tests that [the instance clock](../instance-clock.md) had changed: two had lost the assertion that another signal passes.

**Cause.** The search through called processes had omitted names beyond its limits, so it was deleted, and a call activity stood for every name.

**Fix.** The search is back, and each of its limits now gives all names instead of fewer: a computed name, process id or version tag, over 32 definitions, or elements that are not in memory and may be called instances of other versions.
It follows each call's binding, which the old one ignored.

**Cost.** Each transaction of a timer's unfinished step looks up the called definitions.

**Open.** A computed name is unknown until its wait begins, so [all signals must wait](publication-overtakes-timer.md#signals) for such a step.

**Tests.** `SignalAfterTimerTest.signalWaitsForALongRunningStepThatCallsItsProcess` and `signalWaitsForALongRunningStepInAReplacedVersionOfACalledProcess`, with their earlier assertions.
