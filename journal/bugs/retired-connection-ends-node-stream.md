# A retired connection ended a Node.js worker's stream

**Found by** an independent tester of the job delivery fixes.

**Symptom.** After its node had been cut off for 12 s, a `streamJobs` worker lost its stream at its next keepalive ping, and was left with 32 jobs per 30 s.

**Cause.** The rule that [retires the connection of any failed call](cut-off-node-keeps-workers.md) assumed that streams outlast GOAWAY, which had been tested only with Java.
grpc-js cannot ping after GOAWAY and then ends all calls, and the SDK does not reopen a stream.

**Fix.** The rule exempts a connection while it has a job stream of that SDK.

**Cost.** The commands of such a client stay on a cut-off node, as in 0.2.0.

**The first fix was incomplete.** A long poll on the same connection still retired it when the poll failed or was moved to another node, and so did a failed lookup of a poll's key.
Release 0.2.0 did so only for a move. The exemption was at first rejected for polls, because it keeps them on a cut-off node. But that ends with the cut, and the stream's loss lasts until the client restarts.
The check is now in the one method that sends GOAWAY, and such polls are not chosen for a move.

**Cost.** That client's polling workers get no job while its node is cut off, as in 0.2.0, and are not rebalanced.

**Tests.** `NodeStreamConnectionTest` and `scripts/clients/retired-connection-ends-node-stream.py`.
