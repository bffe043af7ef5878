# A node whose messages arrived late handed out expired leases

**Found by** an independent test of the write path. 0.4.0 has it too.

**Symptom.** All messages to one node took 2 s. Its worker, with a job timeout of 1 s, got 389 jobs after their deadlines, while another worker held them.

**Cause.** The gateway compares a deadline with its estimate of the partition's time, which forgot all samples older than 2 s, and all at a move of slots. Under a lasting delay it was late by that delay.

**Fix.** For leases it also keeps the largest offset of all samples, and lowers it only as far as a round trip proves. If the partition's time has gone back, the return of a lease is such a round trip.
That bound counts 100 ms less, since it can be ahead by a round trip, and timeouts of a few milliseconds must work.

**A correction of all clocks** left that bound ahead until the next round trip, so an idle gateway could return valid jobs. A tester suspected a false "no jobs", but its polls got their jobs. The bound now falls by the growth of the slots' offsets.

**Cost.** A comparison per response, and a pass over the slots when their offsets change.

**Remainder.** A lease can still be delivered up to 100 ms after its deadline, or by the whole delay at a node that has never had an undelayed response of that partition.

**Tests.** `PartitionClockTest` of the gateway, and `LateCompletionSimulationTest.pollBehindALastingDelayGetsOnlyLeasesThatOutlastIt`.
