# An idle node refused a client whose responses were slow

**Found by** an independent test of 0.4.0.

**Symptom.** With responses delayed by 0.7 s, 85 to 89% of the publications got `RESOURCE_EXHAUSTED`.

**Cause.** The age of an unanswered PING was taken for the time that requests had waited in the socket. A PING that is slow on its way to the client looks the same.

**Fix.** No request counts as older than the last time at which the socket was empty: a read of under 16 KiB, or 10 ms without a read while a PING is open.
A short read alone proves nothing, since over a real network the next window of a backlog needs a round trip to arrive.

**Cost.** A timer every 10 ms on a connection with an open PING.

**Test.** `ConnectionDelayTest.slowResponsesRefuseNoCall`.
