# All nodes were unready while all keys served

**Found by** an independent model tester, who restarted the three survivors of a zone's outage.

**Symptom.** 0 of 3 nodes were ready while 64 of 64 keys served, so a load balancer had no target.

**Cause.** A starting node waited for a leader of each of its groups, and the control group had none.

**Fix.** It [skips a group that no node leads](../readiness-and-stop-check.md).

**Test.** `ZoneCommandsTest.restartedNodeIsReadyWhileOneOfItsGroupsHasNoLeader`, `ZoneOutageTest`.
