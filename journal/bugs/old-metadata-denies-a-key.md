# A node with old metadata answered 404 for an open incident

- **Found by** an independent test with `search-database`, after a pause of 15 s.
- **Cause.** A call required the checkpoint of its node's own metadata. The export reads from other nodes, and had passed it.
- **Fix.** The checkpoint after the index's cursor must have started after the call began, by the estimate of `IndexFreshness`, which discounts late metadata.
- **Cost.** A call that begins while a new checkpoint is in transit waits for the next one, or gets 503. The estimate tolerates a delay of 1 s.
- **Test.** `IndexSearchesTest.checkpointFromBeforeAPauseDeniesNoKey`.

A steady delay defeated that estimate, so [a round trip](steady-delay-denies-a-key.md) has replaced it.
