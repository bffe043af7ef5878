# One batch's filter stopped all nodes, again after each restart

**Found by** an independent test. 0.4.0 has it too.

**Symptom.** A dry run with a variable's pattern that had a backslash before an emoji ended all three nodes with code 70. The batch was stored, so each new leader ended too. A search with such an operand got 500.

**Cause.** `CanonicalJson` told tokens apart by their length, and took that escape of three chars for a surrogate pair. Each leader built the batch's matcher after its transaction, where any exception stops the node.

**Fix.** Only a token of twelve chars is a pair. The matcher is built within the transaction, so any other defect there fails the order, and the batch can be cancelled.

**Tests.** `CanonicalJsonTest.invalidEscapesOfAnOperandStayUnchanged`, `BatchTest.batchWhoseMatcherFailsStopsNoPartitionAndCanBeCancelled`.
