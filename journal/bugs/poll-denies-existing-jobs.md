# A poll answered "no jobs" although a job existed

**Found by** independent model testers of client histories, clients and consensus. The Node.js case was a documented exception.

**Symptom.** A poll with a negative `requestTimeout` got an empty list, or a part of the jobs: while a node handed a job back, after a refused poll,
during a resize, with old metadata, and on a node that had not joined. A Node.js gRPC client got an empty list instead of every refusal.

**Cause.** The gateway concluded "no jobs" from the absence of objections: no known partition had reported a backlog or a returnable job. Nothing
checked that these partitions owned all slots. The leader stopped counting a lease as returnable when its subscription was removed or its gateway was
100 ms late, and never counted the leases of an earlier term or owner, or a job that waits for an unsettled instance.

**Fix.** The evidence is now positive. A leader sends `EmptyBacklog` with the slots that it speaks for, and the gateway needs all slots. The leader sends it
once every live gateway has settled its pushes of that type and its lease offers. Gateways report one event sequence per registration for that, so the
report outlives a subscription. A poll that has some jobs waits for the same evidence; its own jobs count as settled, or two such polls would wait for each other.
A late answer's refusal follows the return of its jobs. A Node.js client's poll waits for up to 60 s, and is then refused like any other.

Rejected: waiting for a failed gateway until its leases end. Polls would be refused for a whole job timeout after each kill. After 3 s without an
answer, its jobs count as delivered, which is the documented fate of jobs on their way to a failed node. Also rejected, [wrongly](long-poll-answers-no-jobs.md):
fresh evidence for each long poll, for its cost of a demand per partition and poll.

**Cost.** A poll that does not wait and gets fewer jobs than it asked for takes about two more quorum rounds. For up to 3 s after a node's failure, one that finds no job is refused.

**Test.** `PollAnswerSimulationTest`, `JobDeliveryTest.anImmediatePollFailsIfASlotHasMovedToAnUnknownPartition`, `GrpcServerTest`.

## A removed node that still runs (not reproduced)

**Suspected by** a model, from reading the code: a long poll needs evidence only from the partitions that its node knows.

A removed node of a real cluster delivered the job of each of 23 polls, short and long, before and after a resize. In the simulator, it denies no job after a resize onto a new node either,
even if it was cut off meanwhile: `PollAnswerSimulationTest.removedNodeDeniesNoJobOfALaterPartition`. Not tried: a node that reaches the old partitions, but gets no metadata during a resize.
