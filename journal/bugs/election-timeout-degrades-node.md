# A rolling change of `election-timeout` left a healthy node degraded

**Found by** an independent model tester of consensus and storage: `scripts/core/changed-election-timeout-degrades-node.py`.

**Symptom.** The first node that restarted with 2 s never became ready, so the documented rolling restart did not continue.

**Cause.** Each node derived its probe interval from its own election timeout, and counted a peer's longer interval as delay. By reading, `continue-without` had the same
dependency: it regards a node as running for 1 s after a probe, and above 4.5 s the probes were rarer than that.

**Fix.** The interval is 100 ms with every setting, as it was with the default. Sending the interval in each probe was considered, and would have needed a change in each of four readers.

**Cost.** None with the default. A longer election timeout no longer reduces the probes.

**Test.** `PeerLinkTest`.
