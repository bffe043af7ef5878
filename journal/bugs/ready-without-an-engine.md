# A node was ready for 3 s although no partition had an engine

**Found by** an independent model tester, after an upgrade on machines without a time service.

**Symptom.** `/health/ready` answered 200 at first, while every partition waited for `cluster confirm --time`. A script that waits for readiness went on.

**Cause.** The announcement of a new leader counted as an engine, to spare a topology request the next periodic announcement. A leader no longer always starts an engine.

**Fix.** Readiness counts only engines that a node has reported as running. A topology still counts a new leader for 3 s.

**Test.** `ZoneOutageTest.leaderThatWaitsForAVerifiedTimeIsNoRunningEngine`.
