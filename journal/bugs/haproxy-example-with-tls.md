# The HAProxy example marked nodes with TLS as down

**Found by** an independent model tester of clients.

**Symptom.** With `security-dir`, every call through `examples/haproxy.cfg` failed.

**Cause.** The health checks sent plain HTTP to a TLS port.

**Fix.** The file has a second pair of backends whose checks use TLS, and uses them while no plain check passes. A variable to choose between them would have left the file broken by default.

**Cost.** One failing check per node and second, until the unused backends are deleted.

**Test.** `SecurityTest.exampleLoadBalancerForwardsToNodesWithTls`.
