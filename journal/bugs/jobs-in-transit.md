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

**Method.** A few kills say little: the counts depend on the batches in flight. So both versions were patched to log each lease's creation, push, arrival,
delivery and return. The time that leases spend in a state, times the job rate, is what a kill strands on average.
Six kills left 23 leases unfinished: 5 were not yet pushed, 8 pushed and not received, and 10 in a response. In 0.2.0 they left 16: 6, 2 and 1, and 7 in the gateway.

**Cause.** A stock worker's stream [holds one job](overfilled-streaming-worker.md), so its polls carry the others. A poll's answer ended its capacity, but its credit lasted another 10 ms,
and each job that then arrived was held for 25 ms before its return.

**Wrong guess:** a second cause for workers that only poll. With those, a lease spent 29 ms in these states in 0.2.0 and 27 ms in 0.3.0, on saturated cores. The difference above was probably chance.

**Fix.** A job without a worker is returned at once, and credit ends with the last capacity, except after an empty long poll. A gateway that recovers from a pause gives no credit, since it would return each job.

Milliseconds of lease time per delivered job, with `--workers 20 --threads 34 --rate 200`, one run each on four cores of a busy machine. The time in the response and the socket is not included.

| Build | Committing at the gateway's own node, or being pushed | Gathered | Held, then returned | Being returned | Returned leases |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 1.3 | 0.03 | 0 | 0 | 0% |
| Before the fix | 2.9 | 3.1 | 3.6 | 0.2 | 14% |
| **The fix** | 2.3 | 0.9 | 0.02 | 0.2 | 15% |
| Rejected: also gather only the backlogs that preceded the poll | 3.9 | 0.6 | 0.01 | 0.5 | 33% |
| Rejected: no gathering of a backlog by long polls | 2.9 | 0.05 | 0.02 | 0.5 | 37% |

Less gathering only returns more leases, each of which is exposed while it commits. The totals with the default of one thread, both versions at once:

| Options | 0.2.0 | The fix |
| --- | --- | --- |
| `--workers 20 --rate 80` | 19.1 | 15.8 |
| `--workers 12 --rate 240 --backlog 480` | 15.3 | 14.3 |
| None: 200 workers at 60 jobs/s | 9.5, of which 0.1 in the gateway | 15.1, of which 0.25 in the gateway |

With that backlog and `--retry-completions`, three planned stops and three kills delayed no job beyond 12.2 s, and repeated none.

**What remains.** Streaming workers with many threads still expose more lease time than in 0.2.0, whose larger stream windows overfilled them.
In 9 kills with `--workers 20 --threads 34 --rate 200`, both versions at once on four cores, the fix left 21 jobs waiting and 0.2.0 left 7. So the counts do not confirm the gain in lease time.

**Cost.** A poll that follows its predecessor within 25 ms no longer finds a held job, and waits for one commit. A gateway's only poller costs each partition two demands per answer.

**Tests.** `UndeliveredLeaseTest`. `StreamingWorkerSimulationTest.multithreadedWorkersCauseFewReturnedLeases` is expected to fail: it allows 1% of returned leases, and 3,000 jobs cause about 600.
It needs random arrivals and a network delay of 1 ms for that count; without the delay, there are 170.

## More kills did not confirm the difference

Both versions ran at once on three saturated cores, with the C1 compiler only, and with `--signals KILL --downtime 1 --settle 8 --retry-completions`. The table counts the jobs that were open at the end or had waited for their timeout.

| Options | Kills per version | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| `--workers 12 --rate 240 --backlog 480` | 12 | At least 80 | 0 |
| The same | 12 | 1 to 5 | 0 |
| `--workers 20 --threads 34 --rate 200` | 9 | 9 | 5 |
| The same | 15 | 17 | 21 |

In a further run of the last row, 0.2.0 left 17; the run of 0.3.0 was stopped before its report. In the first row, 0.2.0 lost three of its six streams, probably to overfilled workers.

With a backlog, one response carries up to 16 or 32 jobs. So a run in which 0.2.0 left 3 jobs and 0.3.0 left 12 can differ by a single response. No code was changed.
Without a backlog, all three paired runs, with the one of the previous section, total 33 and 47 jobs in 33 kills and disagree in direction, so they neither show nor exclude a difference.
