# A short outage during the check refused a restore

**Found by** an independent test of 0.4.0.

**Symptom.** Five seconds of 503 ended it, and the empty cluster served.

**Cause.** Every retried failure refused it.

**Fix.** Only an invalid file or an unusable location does. The first call of the store still refuses on any failure, while the command waits, since that is how a wrong location shows.

**Cost.** A node that lacks the mount now holds the check until it has it. The status names it from level 5.

**Test.** `RestorablePointTest.checkOfARestoreContinuesThroughAnOutage`.
