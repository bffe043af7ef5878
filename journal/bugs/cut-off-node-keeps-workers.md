# A node that was cut off kept its workers

**Found by** an independent model tester of clients.

**Symptom.** The node answered long polls with "no jobs" and kept streams open, so its workers were idle for as long as the cut lasted.

**Cause.** Only commands checked whether a leader was reachable. The load balancer keeps the connections of a node that answers 503.

**Fix.** After 5 s without any serving partition, the node ends its streams and polls with `UNAVAILABLE` and closes their connections. A long poll that one partition
has not served is refused and loses its connection too. The commands' own test, that no replica answers, was not used: it stays false in a
minority of two nodes. New workers are accepted and then ended, because their demand is what makes the gateway look for leaders.

**Cost.** If the whole cluster has no leader for 5 s, streams reconnect.

**Test.** `PollAnswerSimulationTest.isolatedNodeSendsItsWorkersAwayUntilItIsReachableAgain`.

## It also kept its other clients

**Found by** another independent model tester of clients.

**Symptom.** Behind `examples/haproxy.cfg`, 4 of 12 stock Java clients failed every publication for as long as the cut lasted.

**Cause.** Only polls and streams closed their connections.

**Fix.** A command that is refused because its replicas are unreachable closes its connection, if no leader at all has answered for 5 s. So does one that a node refuses because it has not joined.
Without that condition, one lost partition would make the clients of every node reconnect with each refusal.

**Not covered.** Feeds, which report failures within their stream, and a minority of several nodes in which another replica still answers.

**Tests.** `CutOffNodeTest` and `scripts/clients/cut-off-node-keeps-publishers.py`.
