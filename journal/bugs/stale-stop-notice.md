# A replaced replica's stop notice ended all waits of later planned stops

- **Found by** an independent model tester of the core, with `scripts/core/stale-stop-notice-skips-demotion.py`.
- **Symptom.** A node was stopped with SIGTERM, and then wiped or removed. Later, a planned restart directly after a failure did not wait for the demotion, and the group stopped.
- **Cause.** A stop does not wait while another replica is stopping, so that a stop of all nodes demotes none. Only the restart of the same replica withdrew its notice.
- **Fix.** Only the notices of current voters count.
- **Rejected.** An expiry of notices: it adds a threshold, and leaves the fault until then.
- **Cost.** None.
- **Test.** `RecoveryCommandTest.plannedStopOfAReplacedReplicaDoesNotAffectLaterStops`.

## A replica that missed the restart

- **Found by** a second such tester, with `scripts/core/paused-replica-keeps-stop-notice.py`.
- **Cause.** A demoted replica gets a peer's notice, but not the admission query that withdraws it. Its own stop then skipped the wait.
  As the leader, it also took that peer's crash for a planned stop, so that a third node's stop did not wait.
- **Fix.** A replica queries the sender of each notice once per election timeout, and a process that is not stopping withdraws it (`StopNotices`).
- **Rejected.** A notice that is repeated and expires: it must outlive its process, so that a stop of all nodes, one by one, demotes none.
  A process id in the notice: followers exchange no messages that would reveal the next one.
- **Cost.** Two small messages a second from each peer replica, while a node is down after a planned stop.
- **Test.** `missedRestartOfAPeerDoesNotAffectLaterStops` and `leaderThatMissedTheRestartOfAPeerReportsItsFailure`.
