# The HAProxy example marked nodes with TLS as down

**Found by** an independent model tester of clients.

**Symptom.** With `security-dir`, every call through `examples/haproxy.cfg` failed.

**Cause.** The health checks sent plain HTTP to a TLS port.

**Fix.** The file has a second pair of backends whose checks use TLS, and uses them for a client whose first byte begins a TLS handshake. A variable to choose between them would have left the file broken by default.

The first version chose them while no plain check passed. An independent model tester of clients found that HAProxy starts with all servers up, so each reload closed
the connections of its first second (`scripts/clients/haproxy-start-fails-tls-calls.py`).

**Cost.** One failing check per node and second, until the unused backends are deleted.

**Test.** `SecurityTest.exampleLoadBalancerForwardsToNodesWithTls`.
