# A poll whose result had an unknown outcome blocked its repeats

**Found by** a model, as a [cost of the stored claims](polls-ignore-idempotency-key.md#concurrent-polls-omitted-jobs-across-a-stall).

**Symptom.** A poll with an `idempotency-key` took jobs, and the command that stores them timed out without being applied. Its jobs then waited for their timeout, and repeats that were not full failed for that time plus 11 s.

**Cause.** The node gave the command up with the call. It could neither return the jobs nor release the claim, since the result might be stored.

**Fix.** The node repeats that command after the call has failed, for a minute or until the first job's deadline. If it is stored, a repeat gets the jobs. If the partition rejects it, or has another call's result, the node returns the jobs and releases the claim.
The partition cannot tell this repeat from a late copy of the first command, which it already handles.

**My first version** passed its test and changed nothing on real nodes. After 5 s without an answer from a partition, the router refuses each new command at once, and so refused the repeat.
It also refused the release of a claim, so a poll that had failed with `UNAVAILABLE` in an outage blocked its key as well. Both commands are now submitted again every 500 ms.

On three real nodes with one replica per partition, one node was paused under 24 keyed polls, then killed and restarted. Before, all 7 repeats of polls with an unknown outcome got 503, in two runs, and so did one of a refused poll.
Now all 7 get their job, and no repeat fails.

**Cost.** One more command after such a failure. During an outage, each call that may have a claim tries its command for up to a minute; the calls that the outage refuses do not.

**Open.** The claim stays if the node fails, or the partition does not answer in that time. A killed claimant looks like a paused one, which would return its jobs after the repeat has denied them: that gave 135 wrong results of 400.
The node's restart would prove the kill, but a claim does not store its node and process. That field was not added. `PollClaimSimulationTest.repeatWithRoomGetsTheJobAfterTheKillOfTheFirstCallsNode` is expected to fail.

**Test.** `IdempotentPollClaimTest.resultWithAnUnknownOutcomeIsStoredLaterOrEndsItsClaim` and `releaseThatTheRouterRefusesIsRepeated`.
