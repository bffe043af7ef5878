# Job delivery for stock workers

The first release was measured with simulated workers. With Camunda's Java worker and its defaults, jobs ran twice without a fault,
starved, or waited five minutes after a planned stop. [job-credits.md](job-credits.md) describes the credit protocol, which stays.
All timings here are from a 32-core machine that others kept at a load of 70 to 120, so only the counts are reliable. Options without
numbers were reasoned about, not built.

## A stream does not know its worker's capacity

A worker with `maxJobsActive` 4, a 250 ms handler and a 5 s timeout ran 120 jobs 174 times: its stream took 64, which expired in its queue.

The client's source shows more. Stream and polls share one semaphore, but a poll asks for the capacity minus only the *polled* jobs.
A poll's answer is handed over on the HTTP thread, which blocks if a permit is missing, while the handlers need that thread for their
completions. So the first idea, a small fixed window, was wrong: even a window of 1 makes 33 jobs for 32 permits.

| Option | Why not |
| --- | --- |
| Leave backlogs to polls | A burst still fills both. A worker that only streams gets no backlog, and the Node.js SDK polls 32 jobs per 30 s |
| Give everything to streams | Workers that only poll look the same as the polls of streaming workers, and would starve |
| Pair by connection | The default client polls over REST and streams over gRPC, and a balancer sends them to different nodes |
| A window that follows job durations only | Prevents the expiry, not the deadlock. Kept for streams without polls |
| **Split the stated capacity** | Chosen |

The worker polls again at 30% of its capacity N. With half of each request it holds at most 65%, and the stream gets 25%. The leaders
relay each gateway's largest poll and whether it has streams. N of 1 or 2 cannot be split, so such a stream yields while its worker polls.

The first version paired by type, timeout and variables. The very next test, 100 streams and one unrelated poll for one job, stopped all
streams. Worker names now count too. A map of names would put 2,000 entries into every demand, so it is a 64-bit set, which errs
toward smaller windows.

With small windows, a result that goes through another node must free its slot at once. The engine now reports each lease's end, which
job-credits.md had rejected. A lookup at doubling ages covers lost reports, extended timeouts and the wait at shutdown; it replaces
the sampling by full streams.

Without the halving of polls, six of nine capacity cases of `WorkerSimulationTest` fail.

## A failed gateway

Leaders leased to a silent gateway for 3 s. Nobody can tell afterwards whether it delivered those jobs.

| Option | Cost |
| --- | --- |
| Claim and confirm each push | Exact, but one more round trip and two messages for every job |
| Acknowledge pushes, and stop when one is overdue | A message per push, and every partition still loses its first job |
| **Lease only within 20 ms of the gateway's last message** | Nothing under load, where requests prove life. A ping and a second commit when idle |

Preferring whichever gateway was heard last would give all jobs to the publishers' node. The selection is therefore stride scheduling by
free workers, and a silent gateway is passed over only until it is one job per worker behind. A lease task picks its gateway at submission:
picked at execution, a queue delay above 20 ms would make every gateway look silent for ever.

`failed-node-lease` shortens the stored deadlines after half of its time. A timer per leader was simpler, but would start again with
every change of leader, and a node's failure causes two. It is off because the worker may still be running the job.

### Withdrawing pushes

That check came at the wrong time. A lease's push leaves a commit later, and a gateway that failed in between still got it. The slower the commit,
the more jobs were stranded. The check now comes when the push leaves.

| Option | Cost |
| --- | --- |
| Remove effects from the commit pipeline on a reset | Covers kills only, and leaves a gap in the event sequence, so a live gateway registers again and its leases are scanned |
| Withdraw a push whose gateway is silent at the commit | With slow commits, an idle gateway would never get a job |
| **Queue events per registration, and number them when they leave** | A push for a silent gateway waits for one round trip |

A ping describes no state, so it needs no commit. An idle gateway's job therefore takes one commit and a round trip; it took three commits
(backlog entry, ping, lease). A withdrawn push refunds its credit, and the gateway never learns of it.

What remains is inherent: pushes in flight, and the leases that a killed leader had replicated for its own gateway.

## SIGTERM

Delivery stops first, and the node serves results until its jobs have ended. Handing over leaderships at the same time would save 2 s,
but when all nodes stop together nobody would lead, and no result could commit.

## Order

Round robin over slots ran the oldest 200 of 20,000 jobs at a median position of 8,996. Entries now carry their time, and a window merges
the slots. Reading the oldest slots without a barrier was not enough on paper: one slot with 3,000 old jobs would still get 2 of each 512.
So an entry is leased only if it precedes every slot's unread remainder, and a slot that blocks the merge gets doubling pages.

An expired job first kept its age, like a returned one. A job that always times out would then block a worker for ever, so it queues again.

## Many types and large jobs

A new type scanned every slot with a backlog. An exact map from type to slots grows with the types that models compute, so each slot has a
Bloom filter. Testing 4,096 filters per new type took 389 of 642 samples on the event loops, and 227 of 10,000 immediate polls among
100,000 types ran out of time and answered "no jobs". The filters are now stored by bit, and such a poll fails instead of answering wrongly.
The next run still had 57 empty answers: a leader that was silent for 250 ms counted as absent, and was skipped. Such a poll now waits for it,
and all 10,000 found their job.

An immediate poll also missed a job that another subscription held for 25 ms before returning it. Waiting a fixed time would only make that
rarer. Gateways now report how many pushes they have settled, and the poll waits for the others.

Streams that do not read held 64 jobs of 3 MB each. With a budget of 64 MiB, of which one type may take what it leaves free, 300 and 3,000
such streams left the node at 65 and 80 MB of direct memory, with no election.

### Bursts of large jobs

Memory was bounded, but latency was not. Whenever stalled streams were reset, every partition with a backlog pushed a 3 MB job at once. All credit of a
subscription now covers 4 MiB of recent jobs, so large jobs arrive one after another. The estimate halves its distance with each job; one that
rose at once and fell by 1/8, as for responses, would slow 30 small jobs after each large one. Opening 3,000 streams was also quadratic.

| Publish p99 beside it, one run each | 300 streams, 2,400 jobs | 3,000 streams, 24,000 jobs |
| --- | --- | --- |
| Before | 108 ms | 142 ms |
| Credit by bytes, variables sent without decoding, linear opening | 60 ms | 86 ms |
| Also `-XX:G1HeapRegionSize=8m`, so that 3 MB arrays are ordinary objects | 50 ms | 75 ms |

The last two rows ran the stalled client under `nice`, since starting its JVM took all cores of the VM for seconds. Without `nice` and the linear opening,
the smaller case had 66 ms. Most of what remains is the parsing of the 3 MB creations.

### A poll that does not wait

Such a poll returned after 50 ms with the jobs of the fast partitions. Workers do not mind, but a script that asks for 100 jobs and gets 9 of 12 takes that for
the backlog. It now waits for every partition, for at most 700 ms, because the stock client gives up after 1 s. A long poll keeps the 50 ms: its worker polls again.

An empty answer also waited until no other gateway had any job in flight, at all partitions at once. Under load that never happens: 600 such polls beside
1,000 instances a second took the whole 700 ms in the simulator, as did the first polls of reconnecting workers. Each partition now waits only for the jobs
that were in flight when the poll found no backlog, and starts again if one of them comes back.

## Results of 20 faults each

The figures are in [docs/performance.md](past-runs.md#workers). What they do not show:

- The first run of 20 SIGTERMs on this design stranded no job and repeated none, but one node [crashed by itself](killed-gateway-sockets.md#the-sentinels-crashed-nodes)
  before the next stop. Two nodes were then down, and 13 completions timed out. The table has the second run.
- With 0.1.0, only the first three SIGTERMs stranded jobs, about 128 each. The direct workers had probably deadlocked by then, so the trial now counts their jobs.
- The stock client's delay before it reopens a stream grows with each reconnect. Runs that count streams 10 or 20 s after a return therefore miss some.
- Three VMs of 8 vCPUs did not carry scale 1 through a kill, with 15% steal on one of them, and neither did 16 cores of a shared machine. On a saturated cluster, pushes
  spend longer inside the gateway, and more than 0.1% of the jobs around a kill can be stranded. Only a claim of each push would close that window.

Twenty further kills at short intervals, after the sentinels were deleted, stranded no job; 9 ran twice.

## First results

`bin/worker-faults`, 200 stock workers at 60 jobs/s, handlers that repeat their completions, one run each:

| | Before | After |
| --- | --- | --- |
| Jobs that waited over 15 s in 6 kills | 4 | 1 |
| In 6 pauses of 6 s | 10 | 0 |
| Streams per node 10 s after the return | 0/50/50 | 32/34/34 |

With `failed-node-lease` at 10 s, no job of 6 kills waited more than 10.5 s. In one of 6 pauses, two waited 60 s, until a later pause.
The likely cause: the node resumed before its leases were shortened, and wrote their pushes to connections that HAProxy had closed. A gateway now
delivers nothing for 200 ms after a stall. That run was not repeated.

The first 20 SIGTERMs stranded no job, but 11 ran twice, which the design had not foreseen. Workers sent results for other nodes' jobs on idle
HTTP connections just as the node closed them. Idle connections now get a 503 first, which the client retries. In the next 20, one job ran
twice: the client read that 503 between taking the connection and sending. The conclusion that no server can avoid this
was wrong: it can let the client close. Responses now announce `Keep-Alive: timeout=5`, which Apache's client honours, and a stopping node waits
until each connection has got `Connection: close` or has expired in its client's pool. That makes a stop take 3.5 to 6.5 s instead of about 2 s.

1,000,000 jobs on four partitions drained once each. The oldest 200 were among the first 2,935, and no job was more than 158,000 positions
from its rank, which the tolerance of 1/8 of the age between partitions explains.

`chaos --scenario kill-leader --scale 0.05` still showed 0 to 12 jobs per kill that waited for their timeout, with stalls of 0.6 to 7 s on the
saturated machine. Slow commits widen the window between a lease and its delivery; claiming each push would close it.
