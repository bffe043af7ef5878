# One partition without a leader fails a share of all evaluations and forms

**Found by** an independent test of 0.4.0.

**Symptom.** With one of three partitions down, 11 of 60 evaluations and over 19 of 60 forms got 503.

**Cause.** Each asks one random partition for the newest deployment. The draw avoided only partitions with queued calls, and an unreachable one refuses at once, so it has none.

**Fix.** The draw avoids unreachable partitions too, which also helps creations without a key. That alone was not enough: an idle node learns of the outage only from the first call, which then waited 9.5 s. The query therefore tries another partition after a second or a refusal, up to eight times.

**Cost.** Under overload, a refused query is repeated up to seven times inside the node.

**Test.** `DecisionCallsTest.aPartitionWithoutALeaderFailsNoEvaluation`.
