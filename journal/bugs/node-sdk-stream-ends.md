# The Node.js SDK's streaming worker does not reopen its stream (open)

**Found by** an independent model tester of clients.

**Symptom.** After its node's stop, the worker gets 32 jobs per 30 s until it is restarted.

**Cause.** `streamJobs` of `@camunda8/sdk` 8.8.13 opens its stream once. Its handler for `error` only logs, and it has none for the stream's end.

**Why the node cannot fix it.** A stream ends with the process that serves it, and the SDK's code has no path that opens another, whatever the status. gRPC's own transparent retry
applies only before the response headers, so not to a stream that has carried a job. The backup poll runs on a client timer and asks for 32 jobs. Answering it with more would break
`maxJobsToActivate` for every other Node.js caller, whose polls look the same, and jobs would still wait 30 s.

**Workaround.** `pollInterval: 200` in the options of `streamJobs`, or `createWorker`.

**Test.** `NodeSdkStreamTest` shows the workaround, and the default as an expected failure.
