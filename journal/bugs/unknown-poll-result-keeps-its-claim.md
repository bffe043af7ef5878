# A poll whose result had an unknown outcome blocked its repeats

**Found by** a model, as a [cost of the stored claims](polls-ignore-idempotency-key.md#concurrent-polls-omitted-jobs-across-a-stall).

**Symptom.** A poll with an `idempotency-key` took jobs, and the command that stores them timed out without being applied. Its jobs then waited for their timeout, and repeats that were not full failed for that time plus 11 s.

**Cause.** The node gave the command up with the call. It could neither return the jobs nor release the claim, since the result might be stored.

**Fix.** The node repeats that command after the call has failed, for a minute or until the first job's deadline. If it is stored, a repeat gets the jobs. If the partition rejects it, or has another call's result, the node returns the jobs and releases the claim.
The partition cannot tell this repeat from a late copy of the first command, which it already handles.

**Cost.** One more command after such a failure.

**Open.** The claim stays if the node fails, or the partition does not answer in that time. A killed claimant looks like a paused one, which would return its jobs after the repeat has denied them: that gave 135 wrong results of 400.
The node's restart would prove the kill, but a claim does not store its node and process. That field was not added. `PollClaimSimulationTest.repeatWithRoomGetsTheJobAfterTheKillOfTheFirstCallsNode` is expected to fail.

**Test.** `IdempotentPollClaimTest.resultWithAnUnknownOutcomeIsStoredLaterOrEndsItsClaim`.
