# A node behind a slow link answered 404 for an open incident

**Found by** an independent test of [the previous fix](old-metadata-denies-a-key.md), with `search-database` and a delay of 1.5 s on all that one node received: 9 of 119 reads got 404.

**Cause.** That fix estimated when a checkpoint had started from its arrival. Checkpoints under a steady delay arrive at their normal pace, so the estimate of the delay was 0, and a checkpoint from before the call passed for a later one.

**Fix.** No estimate can prove an order. A call that misses its key now reads the current checkpoint by a round trip to the control leader (`CheckpointReader`), and denies the key once the index's cursor has reached that.

| Option, none measured | Verdict |
| --- | --- |
| Ask the key's partition | A variable's key has no slot. The checkpoint closes only with a control leader anyway |
| A new control request for the checkpoint alone | Needs feature level 5, and so a second path |
| **The status request, which confirms the leadership and waits for the node's copy of the metadata** | Chosen |

**Cost.** While calls miss their keys, a node sends at most ten status requests per second. A 404 from PostgreSQL waits for one more checkpoint if one starts within that 100 ms and the round trip. The embedded index still answers by its own round trip to the slot.

**Test.** `IndexSearchesTest.checkpointThatArrivesAfterASteadyDelayDeniesNoKey` and `CheckpointReaderTest`. The original case gave no 404 in 114 reads.
