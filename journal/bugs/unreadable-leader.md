# A leader with an unreadable store exited, or kept its group waiting

**Found by** an independent model tester of consensus and the review of [its finds](damaged-voter-regressions.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `continue-without`, a failed read ended the survivor's node, with all its other groups | Only a voter counted as a source of repair. A leader without a session also promoted nobody | The node exits only if the group has no other member. A sole voter with an unreadable store promotes a demoted replica once that has caught up from the log, and hands over to it |
| The group had no engine long after the successor had caught up | Each transfer to the lagging successor timed out, and doubled a backoff of up to 64 election timeouts | Such a leader serves nothing that a backoff would protect. It transfers as soon as a voter has its whole log |

**Rejected.** Letting that leader make any change of the configuration: it could finish a move to itself, and remove the only intact store.

**Limits.** If the log no longer reaches any other replica, no intact copy of the state exists. A sole voter with a damaged disk still [refuses to start](quarantined-sole-voter.md).
A survivor that is already unreadable therefore still does not exclude its partner, whose disk may be the only complete one.

**Test.** `DamagedReplicaTest.damagedSurvivorKeepsRunningIfAReadFailsBeforeThePromotion`, `soleVoterWithAnUnreadableStorePromotesTheReplicaThatRepairsIt` and
`leaderWithAnUnreadableStoreHandsOverAsSoonAsItsSuccessorHasTheLog`; `scripts/core/damaged-sole-voter-exits.py`.
