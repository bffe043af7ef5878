# Concurrent incident searches exhausted a node's heap

**Found by** an independent model tester of clients: `scripts/clients/incident-searches-exhaust-heap.py`.

**Symptom.** Rounds of 150 searches for 1,000 incidents with messages of 10,000 characters stopped a node with an `OutOfMemoryError`.

**Cause.** The limit of searches applies to single scans, so all listings interleave. Each retained up to 10 MB, and only a finished page counted against a budget.

**Fix.** `RecordListings` counts the scans that unfinished listings have received. Beyond 64 MiB, a listing that would need another scan is refused and frees its records,
unless it has read at most 32 KiB or is the only one with records.

**Rejected.** Admitting a few listings at a time: those that wait for a partition without a leader would block all others.

**Cost.** Such a search gets `RESOURCE_EXHAUSTED` earlier than before. Scans that are in flight or wait for their confirmation are not counted.

**Test.** `RecordListingsTest.refusesLargeListsWhileOthersRetainTheMaximumButNoSmallList`.
