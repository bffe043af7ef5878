# Faults of polls that do not wait

**Found by** an independent model tester of clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Of two such polls on one node, one got 1 of 32 jobs beside a large backlog | A poll gathered the jobs of all partitions only while it was the only worker | One that does not wait always gathers, and takes no mere share |
| One job of 1 MB made such a poll omit small jobs that fit | A response counted as full by an estimate from the largest recent job | The poll counts the bytes that it holds, and keeps a credit of one while they fit |
| A Node.js streaming worker exited if it started while its node reached no leader for 5 s | The eviction of unserved workers, added for cut-off nodes, ended the poll that should wait 60 s | That poll counts as unable to reconnect, as the SDK's stream does |

Such a poll also [ended at the first job that did not fit](unfitting-job-ends-poll.md).

**Cost.** While such a poll gathers, another worker of the same node may get its next job up to 700 ms later.

**Tests.** `LargeJobPollTest`, `PollAnswerSimulationTest.concurrentPollsOfOneGatewayAreBothFilled`, `GrpcServerTest.aPollThatCannotConfirmTheBacklogFailsAndTheNodeSdkFirstWaitsForLeaders`, and the scripts in `scripts/clients/`.
