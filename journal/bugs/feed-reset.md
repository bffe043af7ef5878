# A large batch reset its feed and dropped earlier results

**Found by** an independent tester of client histories.

**Symptom.** When partly received requests exceeded their budget, or a batch exceeded 16 MiB, the feed got `CANCELLED`. An earlier batch was published in part and got no result.

**Cause.** The refusal was an exception in gRPC's deframer, which cancels the call. After the response headers, that is a reset without a status.

**Fix.** The refusal discards the feed's further frames before they reach gRPC, and ends the feed as any other failure does: after the results of the batches that it has read.

**Cost.** The refused batch's received part stays counted until then.

**Test.** `GrpcMemoryTest.aFeedAnswersItsEarlierBatchBeforeItRefusesAnOversizedOne` and `...OneBeyondTheBudget`.
