# The gateway overfilled the streaming Java worker

**Found by** an independent model tester of clients, in five ways.

**Symptom.** The worker got more jobs than `maxJobsActive`, and deadlocked or ran jobs twice: after cancellations, in a long backlog, after a node's kill,
beside a larger worker, and with a capacity of 1 after a pause.

**Cause.** The gateway guessed the worker's capacity from recent polls and gave the stream a quarter. The guess expired, came from another worker, or was lost
with a node. Cancelled jobs and those of a lost stream were not counted, although the worker still had them.

**Options.** The deadlock needs a poll's answer that does not fit beside the stream's jobs.

| Rule | Why not |
| --- | --- |
| Polls only | Safe, but the client pauses for up to 60 s after an empty poll, so a job for an idle worker waits that long. Failing the poll instead makes the client log a warning each time, and still pause for 5 s |
| Stream only | Workers that only poll usually have the same name, `default`, and would starve. After a kill, a poll would still meet the lost stream's jobs |
| **One job on the stream, and polls that leave room** | Chosen. It needs no capacity |

**Fix.** The stream of a worker that polls holds one job. A poll gets half of what it asks for, and nothing while that stream may hold several. A poll for one or two jobs
and the stream exclude each other. Gateways report these facts per name, and leaders remember the names of lost streams and paused pollers. A cancelled job counts until its worker's result.

A first version reported a stream's present window. Each new stream then sent three demands to every partition, so it reports the window that it can reach.
It also stopped all streams of a name for one small poll, which itself waited for any stream's job: one long job would have idled a fleet of small workers. Streams now continue while one of them is busy.

**Cost.** During a pause between its polls, a streaming worker gets one job at a time; it was a quarter of its capacity. In a backlog it holds up to 22 of 32 jobs; it was 29.

**Test.** `StreamingWorkerSimulationTest`.

## A small worker whose stream's node is killed

**Cause.** Nobody knew what a stream had delivered once its node was dead. Half a poll has room for those jobs, but a poll for one or two jobs has none.

**Not fixed.** Commit be4ec1a4 tried the following, and was reverted. Each lease stores the names of its subscription's streams. While such a lease of a lost gateway lasts, its leader reports those workers as having a streamed job,
so their small polls wait. The killed node may have led that partition too, so after a stream's loss these polls also wait until every partition's leader has read its leases.

| Attempt or option | Why not |
| --- | --- |
| Block the small polls for as long as leaders remember a lost stream's name | They would get nothing for a whole job timeout, even after the job's end |
| Wait for every partition whenever a small poller also streams | Tried. Each election then moved the worker to its stream's single job, and `JobDeliveryTest` left 223 of 300 jobs undone |
| Also stop the reopened streams | A job that was lost on its way would idle all workers of the name until its timeout |
| Also match the lease's timeout and variables | Not built. It would cover the tester's script, but two workers with default settings are equal in those too |

**What the attempt left open.** A reopened stream could add one job beside the lost one. If all leaders restarted together, as in a cluster of one node,
a poll could be answered before the lease had been read. A lease counted only until its first deadline, and a new leader did not see one that was extended or cancelled.

**Why it was reverted.** An independent model tester of clients showed its cost. After a kill or a planned stop of the stream's node, another worker that only polled,
with the default name and `maxJobsActive` 2, got 0 of 20 jobs in 45 s. Release 0.2.0 gave it all within 0.5 s. A poll does not say whether its worker also streams,
so every rule that blocks one worker's polls blocks the other's. The older bug needs a streaming worker with `maxJobsActive` 1 or 2, and 4 or more avoids it.

**A second attempt: polls only for such a worker.** A stream got no job for 80 s after a small poll of its name. In the simulator, a worker with one permit then kept to one job through its node's kill.
But after 400 s without work, its next job waited for 57 s without any fault, because the client pauses between its polls. The audit allows a default worker 30 s. The attempt replaced a stall after a kill by one in plain use, so it was not kept.
By reasoning, one small poll would also stop a worker of that name that only streams, and a stream that opens during a pause would not know of the polls.

**Why each rule has a price.** After the kill, a small poll may come from the worker that still runs the stream's job, or from another one. The nodes see the same in both histories.
So they must risk the excess, delay that other worker, or give such streams no job.

**Tests.** `smallWorkerKeepsTheJobOfAStreamWhoseNodeIsKilled` is expected to fail, as are the tests of the extended lease and the reopened stream.
`workerThatOnlyPollsDoesNotWaitForTheJobOfALostStream` and `scripts/clients/lost-stream-stalls-polling-worker.py` fail with the attempt.
