# The jobs of a stopped partition kept a stream from getting any other job

**Found by** an independent model tester of client histories.

**Symptom.** A stream's window was full of jobs of one partition, which then lost its quorum. The stream got no job of any other partition, long after the jobs' timeout.

**Cause.** Only the partition's answer freed the window, because a worker can extend a timeout through any node.

**Fix.** A job stops counting for its stream once its lookups have been unanswered for a job timeout, with no result of the worker pending or
answered in that time. The lease is still tracked, so a shutdown still confirms its delivery.

Rejected: freeing the window when the result fails. A worker that repeats its completion, as the manual advises, still holds the job.

**A worker that also polls** is freed only after its result. Without one, the stream's node cannot tell a finished job from an extended one, and a job beyond its capacity
deadlocks the stock Java worker. At first only a result through the stream's node counted, so with `maxJobsActive` 1 or 2 a worker behind a load balancer got no job until the partition returned.
From feature level 5, a gateway that sees an unavailable partition tells all others each second which of their jobs have an unanswered result.

| Option | Why not |
| --- | --- |
| The partition reports each extension to the lease's gateway | The report is lost with the leader, which is just when it matters. A lost announcement of a result only keeps the job counting |
| Announce a result once, when it fails | The next attempt can outlast the job timeout, and the worker still holds the job |

That costs one set entry per pending result of another gateway's job (not measured), and during an outage one message per second and pair of nodes.

**Cost.** During an outage, a stream without polls that still runs an extended job can get another in its stead. Each such release shrinks the window by one, down to one job.

**Test.** `StoppedPartitionStreamTest`; [the script](scripts/history/stopped-partition-blocks-stream.py).
