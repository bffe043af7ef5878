# The expiry of idempotency keys took much of a node's CPU

**Found by** a model's load test: an hour after a bulk creation, a one-core node spent 27 to 56% of its time in index scans.

**Cause.** Each key had a task at its exact expiry. A slot's keys expire seconds apart, so each cost a scan, which seeks in every sorted run.

**Fix.** Keys and their results are deleted at the slot's next time for deletions, with which one scan serves 2 minutes of them. That alone would have made a key last up to 62 minutes.
The record therefore holds its expiry, after which it counts as absent, and the id of its task, which a reuse of the key cancels.

**Measured** with the retention set to 60 s and only the alignment, on two saturated nodes with 650 creations/s, one run each. From 160 to 200 s, the pool that scans took 22% of a core without
it and 14% with it. The rest is other scans. The original case, with 6 million instances, was not repeated.

**Cost.** About 20 bytes per key, and records stay on disk for up to 2 minutes longer. Keys that earlier releases stored keep their own tasks.

**Tests.** `RequestTest.clientSuppliedIdsOfOneSlotExpireWithFewScans` and `clientSuppliedIdThatIsReusedAtItsExpiryHoldsForAnotherRetention`.
