# A replaced replica's stop notice ended all waits of later planned stops

- **Found by** an independent model tester of the core, with `scripts/core/stale-stop-notice-skips-demotion.py`.
- **Symptom.** A node was stopped with SIGTERM, and then wiped or removed. Later, a planned restart directly after a failure did not wait for the demotion, and the group stopped.
- **Cause.** A stop does not wait while another replica is stopping, so that a stop of all nodes demotes none. Only the restart of the same replica withdrew its notice.
- **Fix.** Only the notices of current voters count.
- **Rejected.** An expiry of notices: it adds a threshold, and leaves the fault until then.
- **Cost.** None.
- **Test.** `RecoveryCommandTest.plannedStopOfAReplacedReplicaDoesNotAffectLaterStops`.
- **Open.** A second tester's `scripts/core/paused-replica-keeps-stop-notice.py` shows a demoted replica that gets a peer's notice, but misses its restart. Followers exchange no messages,
  so the sender's incarnation would not reveal it. A notice that is repeated and expires would; that was not tried. `missedRestartOfAPeerDoesNotAffectLaterStops` is expected to fail.
