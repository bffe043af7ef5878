# Jobs in transit wait for their timeout, and some jobs run twice in a failure (open)

**Found by** the project's own worker trial.

**Symptom.** A job that was on its way to a worker when its node was killed, or its connection broke, waits for its timeout. Stock Java workers also ran 7 jobs twice in 20 kills, and 196 in 20 pauses.

**Why the wait cannot be removed.** Take two histories that differ only in whether the last packet reached the worker before the node died. The surviving nodes see the same in both, since the
protocol has no acknowledgement of a job, and a worker sends nothing until its handler ends. Handing the job out again would run it twice at once in one history, and keeping the lease delays it in the other.
A claim by the gateway before each write would only move the window. The promise of one worker per lease wins, and `failed-node-lease` chooses the other way.

**Why the repeats cannot be removed.** A completion that was sent to the failing node never arrives, the handler throws, and the client fails the job through another node. That call cannot be told from a real failure, which must run the job again.

**Workaround.** Short job timeouts, or `failed-node-lease`. Repeat a failed completion in the handler, as `examples/shipment/ShipmentWorker.java` and `bin/worker-faults --retry-completions` do.

**Test.** `WorkerSimulationTest.jobOnItsWayToAKilledGatewayGoesToAnotherWorker`, an expected failure.

## A kill delays more jobs than in 0.2.0

**Measured** with `bin/worker-faults --signals KILL`, changed to 34 handler threads per worker. Both versions ran at once on four saturated cores, with the C1 compiler only,
at about 200 jobs/s. So the counts compare the versions, and do not predict a real cluster's.

| Workers | Measure | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| 20, half of them streaming | Jobs that waited for their timeout, in 12 kills | 8 | 33 |
| | Median time from a lease to its handler | 46 ms | 63 ms |
| | Returned leases per delivered job, without a fault | 0.03% | 17% |
| 20, polling only | Jobs that waited for their timeout, in 15 kills | 27 | 77 |
| | The same in the two worst kills | 7 and 7 | 21 and 26 |
| | Median time from a lease to its handler, in two runs | 50 and 48 ms | 48 and 51 ms |
| | Returned leases per delivered job, without a fault | 23% | 28% |
| 3, with a backlog | Jobs that waited for their timeout, in 6 kills; the backlog did not drain | At least 23 | At least 20 |
| | Median time from a lease to its handler | 25 ms | 27 ms |

**Likely cause with streams.** The gateway's limits have not risen: a job waits 25 ms for a worker, and a long poll gathers for 50 ms at most. But a stock worker's stream
[now holds one job](overfilled-streaming-worker.md), so its polls carry the others. A poll gathers, and its answer ends its capacity while further leases are on their way, which are then held and returned.

**Not explained.** The two worst kills with polling workers. They may be chance, since the count depends on the batches in flight, or a second cause.

**Not changed.** A larger stream window would bring back the worker's deadlock. Shorter holding or gathering was not tried.
