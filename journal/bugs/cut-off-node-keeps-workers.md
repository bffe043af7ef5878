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

**First attempt.** A command that was refused because its replicas were unreachable closed its connection, if no leader had answered this gateway for 5 s.
That missed deployments, topology calls, feeds, and a minority of several nodes in which another replica still answers. By reading, it also closed the connection with each refusal if a node's clients used only a lost partition.

**Fix.** One rule at the end of every call: a failure retires its connection if the node has heard of no running engine for 3 s. That is the evidence behind readiness, and it does not depend on the clients' traffic.
A failure is any gRPC status but OK, or an HTTP status from 500.

**Cost.** During an outage of all partitions, each failed call costs a new connection.

**Tests.** `CutOffNodeTest`, `ConnectionRetirementTest` and `scripts/clients/cut-off-node-keeps-publishers.py`.
With two of five replicas left on real nodes, a failed REST publication had `Connection: close`. No test covers a feed.
