# The test of the HAProxy example depended on timing

**Found by** runs of `SecurityTest` on a busy machine: once with "Broken pipe" in the first handshake, and then in 2 of 4 runs at a load average of 100 with "Remote host terminated the handshake".

**Cause.** The test's cluster serves before its warm-up has ended, and its nodes answer `/health/ready` with 503 until then. HAProxy's log showed all three TLS servers as `stopping`, so it closed
the connection, as the example intends. On a quiet machine, the earlier tests of the class outlast the warm-up. The same log had checks of up to 489 ms, against a timeout of 1 s. HAProxy marks a server down at its
first failed check after a start, and closes its connections, so a slow check could have failed the test too.

My first guess was that the preceding test's resize had made all nodes unready. It does not: a new replica counts only during a node's start.

**Fix.** The test waits for the readiness of both nodes, and sets the new variable `CHECK_INTERVAL` of the example, which is also the checks' timeout. `max-spread-checks` keeps the first checks within the first second.
The assertions are unchanged, and the product had no fault.
