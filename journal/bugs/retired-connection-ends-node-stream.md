# A retired connection ended a Node.js worker's stream

**Found by** an independent tester of the job delivery fixes.

**Symptom.** After its node had been cut off for 12 s, a `streamJobs` worker lost its stream at its next keepalive ping, and was left with 32 jobs per 30 s.

**Cause.** The rule that [retires the connection of any failed call](cut-off-node-keeps-workers.md) assumed that streams outlast GOAWAY, which had been tested only with Java.
grpc-js cannot ping after GOAWAY and then ends all calls, and the SDK does not reopen a stream.

**Fix.** The rule exempts a connection while it has a job stream of that SDK.

**Cost.** The commands of such a client stay on a cut-off node, as in 0.2.0.

**Still open.** A long poll on the same connection retires it when the poll fails or is moved to another node, as in 0.2.0. So does a failed lookup of a poll's key.
The same exemption was considered and not built: it would keep that client's polling workers on a cut-off node without any job, whereas a worker without its stream still has its backup poll.

**Tests.** `NodeStreamConnectionTest`, with an expected failure for the open case, and `scripts/clients/retired-connection-ends-node-stream.py`.
