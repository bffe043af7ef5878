# The jobs of a stopped partition kept a stream from getting any other job

**Found by** an independent model tester of client histories.

**Symptom.** A stream's window was full of jobs of one partition, which then lost its quorum. The stream got no job of any other partition, long after the jobs' timeout.

**Cause.** Only the partition's answer freed the window, because a worker can extend a timeout through any node.

**Fix.** A job stops counting for its stream once its lookups have been unanswered for a job timeout, with no result of the worker pending or
answered in that time. The lease is still tracked, so a shutdown still confirms its delivery.

Rejected: freeing the window when the result fails. A worker that repeats its completion, as the manual advises, still holds the job.

**Open.** The stream of a worker that also polls is freed only if the worker's result went through the stream's node. Otherwise that node cannot
tell a finished job from an extended one, and a job beyond its capacity deadlocks the stock Java worker. With `maxJobsActive` of 3 or more, its polls
continue. With 1 or 2, it gets no job until the partition returns. A fix needs gateways to tell each other of results.

**Cost.** During an outage, a stream without polls that still runs an extended job can get another in its stead. Each such release shrinks the window by one, down to one job.

**Test.** `StoppedPartitionStreamTest`, with expected failures for the open case; [the script](scripts/history/stopped-partition-blocks-stream.py).
