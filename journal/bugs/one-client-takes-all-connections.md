# One client could take all of a node's connections

**Found by** a review of the manual's limits, for 0.4.0.

**Symptom.** A client that leaked connections with open calls, such as job streams, filled the node's limit, and every other client's connection was closed. On a secured node, a client without a token could push others' connections out before their first call.

**Cause.** At the limits, the node chose by idleness and age alone.

**Fix.** It also groups connections by address. If none is idle, a new connection replaces one of the address with the most, unless that would only reverse the inequality. Among those without a token, the address with the most loses its oldest.
A fixed limit per address lost: behind a load balancer all clients have one address, so no default would suit both set-ups.

**Cost.** Two updates of sorted sets per accepted and closed connection, and nothing per call. Clients behind one proxy still compete. If thousands of addresses each hold a connection without a token, a client that opens three at once can lose its first.

**Tests.** `ConnectionLimiterTest.busyConnectionsOfOneAddressLockNoOtherAddressOut` and `.anonymousConnectionsOfOneAddressReplaceOnlyEachOther`.
