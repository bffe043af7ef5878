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

**What remains.** Nobody knows what a stream delivered once its node is dead. Half a poll has room for those jobs, but a poll for one or two jobs has none, and a restart of all leaders forgets the
name. Both need a streamed job that is still running when the next poll is answered.

**Cost.** During a pause between its polls, a streaming worker gets one job at a time; it was a quarter of its capacity. In a backlog it holds up to 22 of 32 jobs; it was 29.

**Test.** `StreamingWorkerSimulationTest`, in which the small worker whose node is killed is an expected failure.
