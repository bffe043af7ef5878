# A planned stop just after a silent failure did not wait

- **Found by** an independent model tester of consensus, with `scripts/core/planned-stop-misses-silent-failure.py`.
- **Symptom.** B got SIGTERM within 50 ms of C's pause, and exited at once. Its next process awaited admission by C, so the cluster stopped.
- **Cause.** The stop took the absence of a suspicion for health, but silence takes several ticks to cause one.
- **Fix.** The stopping replica queries each other voter, and waits for the answers or until a silent voter must have become suspected.
- **Rejected.** A fixed delay would slow every planned stop by over an election timeout.
- **Cost.** A planned stop begins its handover one round trip later, and at least 2 ms. A voter that fails after its answer is a failure during the restart.
- **Test.** `RecoveryCommandTest.plannedRestartDirectlyAfterASilentFailureNeedsNoOperator`.
  `ElectionTest.lowTermFollowerReconnectsAsLeaderCrashes` relied on the bug: it used a planned stop to change the leader directly after a cut, without a demotion. Its voter now answers the query and is then isolated, with the same assertions.
  `handoverBesideAnIsolatedVoterFollowsItsDemotion` has the earlier order, in which the group now needs the stopped node to return.
