# Jobs in transit wait for their timeout, and some jobs run twice in a failure (open)

**Found by** the project's own worker trial.

**Symptom.** A job that was on its way to a worker when its node was killed, or its connection broke, waits for its timeout. Stock Java workers also ran 7 jobs twice in 20 kills, and 196 in 20 pauses.

**Why the wait cannot be removed.** Take two histories that differ only in whether the last packet reached the worker before the node died. The surviving nodes see the same in both, since the
protocol has no acknowledgement of a job, and a worker sends nothing until its handler ends. Handing the job out again would run it twice at once in one history, and keeping the lease delays it in the other.
A claim by the gateway before each write would only move the window. The promise of one worker per lease wins, and `failed-node-lease` chooses the other way.

**Why the repeats cannot be removed.** A completion that was sent to the failing node never arrives, the handler throws, and the client fails the job through another node. That call cannot be told from a real failure, which must run the job again.

**Workaround.** Short job timeouts, or `failed-node-lease`. Repeat a failed completion in the handler, as `examples/shipment/ShipmentWorker.java` and `bin/worker-faults --retry-completions` do.

**Test.** `WorkerSimulationTest.jobOnItsWayToAKilledGatewayGoesToAnotherWorker`, an expected failure.
