# Clocks that were ahead for over a day deleted history

**Found by** the author of the first fix, which only delayed a step by a day.

**Cause.** The index took a step of the stream's time for a downtime once it had lasted a day.

**Fix.** The index keeps every forward step of over an hour, and an age omits them all. A correction takes back the steps that it passes. The events' retention has the same rule.
One accumulated step was rejected: on a machine that runs only by day, its lag would grow without bound.

**Cost.** After a downtime of the cluster or of the export, ended instances stay longer by that time. The size limit still applies. An error of under an hour still counts.

**Tests.** `IncompleteIndexTest.clockErrorOfOverADayDeletesNoInstance` and `IndexRecoveryContract.stepsOfTheClocksDoNotCountTowardTheRetention`, which replaces the test of the one day.
