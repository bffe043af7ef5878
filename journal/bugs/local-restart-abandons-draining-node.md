# `local restart` gives up on a node that is still draining

**Found by** an independent test of 0.4.0.

**Symptom.** With `shutdown-grace: 45s`, it failed after 30 s and left the node stopped.

**Cause.** The timeout ignored that setting. So did that of `local stop`.

**Fix.** Both wait for the grace period plus 30 s.

**Cost.** None.

**Test.** `LocalStartTest.stopWaitsForTheNodesShutdownGrace`.
