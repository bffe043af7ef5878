# One instance's skipped pauses stopped the costly steps of all others

**Found by** a rerun of the script for [100,000 timer steps](many-timer-steps-release-purge.md), which ended in a set-up error: an instance did not answer for 90 s on an idle node.

**Cause.** Costly steps share one schedule, to which each transaction adds a pause of three times its work. A buffered delivery continues its receiver's steps at once, and each of those transactions added a pause that it did not wait for.
After 100 s of that, the next costly step of any other instance on the event loop was scheduled over a minute ahead. I first suspected the rescans of the due-time index; a log of the held instance showed the due time of its task.

**Fix.** An instance that continues during its pause keeps that pause, and reserves no further one.

**Cost.** None. Such an instance was not paced before either.

**Test.** `CostlyStepTest.stepsThatSkipTheirPausesDoNotDelayAnotherInstance`: five steps took 5.2 s of virtual time.
