# A node that had not joined answered a valid batch filter with 400

- **Found by** an independent test of [the gate on batch filters](old-leader-reads-batch-filter-differently.md). No release has it.
- **Cause.** The gate took the feature level from the node's metadata at the start of the call, which is 0 before the node has joined, and old on a node that is behind. The resolution of an instance's incidents read it there too, and would have omitted the called instances.
- **Fix.** `BatchCalls` applies both gates after it has collected the key bounds. Each partition's response has raised the gateway's level by then. A node that reaches no partition answers 503.
- **Cost.** At level 4, a refused filter takes one round trip per partition.
- **Test.** `UnjoinedNodeTest.answersABatchFilterOfFeatureLevel5AsUnavailable`.
