# Polls ignored `idempotency-key`

**Found by** a model, from reading the code. The API page of 0.2.0 exempted only feeds.

**Symptom.** A repeated poll with the same key leased further jobs, instead of getting the first answer. The jobs of a lost answer waited for their timeout.

**Cause.** A key is stored with one command in one slot. A poll is no command: the gateway fills it from leases that any partition has pushed.

**Fix.** A poll with a key first looks for a stored result. Without one, it polls as usual, and stores its jobs with a command before it answers. Of two concurrent calls,
the second gets the first one's result and returns its own leases. A lease that may be in a stored result is never returned, or a repeat and another worker would both get its job.

**Wrong guess.** The first response was to exempt polls on the API page, because storing would add a commit to each poll and give one lease to two callers.
Only polls with a key pay, and calls that share a key are one caller.

**Cost.** A poll with a key takes one more read and one commit, and fails while its key's partition has no leader. Its answer stays on disk for an hour, variables included.
If the client has gone by then, the jobs wait for a repeat or their timeout. Job streams still ignore the key, since they have no result.

**Test.** `IdempotentPollTest`.

## The fix delivered expired jobs

**Found by** an independent model tester of clients, before the release.

**Symptom.** While the key's partition was paused for 6 s, 4 and 8 of 24 polls waited, and then got a job 4 s after its deadline. Another worker had completed it.

**Cause.** The gateway checked the deadlines before the commit, which can take 9.5 s, or 60 s with gRPC.

**Fix.** The poll notes on the monotonic clock when its first lease expires. If the commit ends later, the call fails with an unknown outcome.

| Option | Why not |
| --- | --- |
| Omit the expired jobs | A repeat would get another answer than the first call |
| Fail with `UNAVAILABLE` | That promises no effect, but the result is stored |

**Cost.** The answer's other jobs wait for their own deadlines, which are close. A repeat still gets the expired jobs, as documented.

**Tests.** `IdempotentPollExpiryTest` and `scripts/clients/idempotent-poll-delivers-expired-job.py`.

## A poll and its concurrent repeat both answered "no jobs"

**Found by** an independent model tester of client histories.

**Symptom.** One job existed, and a poll that does not wait reached two nodes with one key. Both calls got no job in 45 of 100 rounds. With 8 jobs, many answers were partial.

**Cause.** The calls competed as two workers. One leased the job, and the other stored its empty result first. The loser also answered before its leases had been returned.

**Fix.** The lookup claims the key for 1.5 s, in the leader's memory. Another call waits for the result, and polls only after the claim has expired. A loser answers after its returns.
Long polls do not wait for each other, since they promise no complete answer.

**Cost.** The retry of a short poll that failed waits for the rest of the 1.5 s.

**Limit.** The calls still competed across a leader change or a stall; see [stored claims](#concurrent-polls-answered-no-jobs-across-a-fault).

**Tests.** `PollClaimTest.secondCallWithAnIdempotencyKeyPollsOnlyAfterTheClaimOfTheFirst` and `scripts/history/repeated-poll-answers-no-jobs.py`.

## A node that was cut off kept the workers whose polls had a key

**Found by** the same tester.

**Symptom.** The node failed 85 such polls on one connection and never closed it, so the worker got no job in 45 s.

**Cause.** The lookup failed before the poll had reached the code that [closes such connections](cut-off-node-keeps-workers.md).

**Fix.** A lookup that no leader answers closes the connection. It fails with `UNAVAILABLE` instead of an unknown outcome, since it stores nothing.

**Cost.** Such workers also reconnect when their key's partition has no leader for the whole lookup.

**Tests.** `IdempotentPollExpiryTest.expiredLookupClosesTheConnection` and `scripts/history/cut-off-node-keeps-idempotent-polls.py`.

## The repeat of a long poll hid a job from other polls

**Found by** an independent tester of the job delivery fixes.

**Symptom.** Two long polls with one key were open. After the first had stored its result, the second leased the next job, only to return it. Another worker's short poll answered "no jobs" meanwhile, in 17 of 30 rounds.

**Cause.** The gateway settled a lease when it assigned it to a poll, so the partition did not wait for its return.

**Fix.** The leases of a long poll with a key stay unsettled until the command that stores its result has ended, or until their return has.
Short polls are left out: one that gathers all jobs waits for an empty backlog, which its own unsettled leases would prevent.

**Cost.** A short poll of any job type may wait for that commit, and fails with `UNAVAILABLE` if the commit outlasts its final check.

**Tests.** `IdempotentPollSettlementTest` and `scripts/clients/repeated-long-poll-hides-job.py`.

## Concurrent polls answered "no jobs" across a fault

**Found by** a model, as the limit of the claim in memory.

**Symptom.** One call had leased the only job when the key's leader changed, or its node stalled for 1.5 s. The repeat stored an empty result, and the first call returned its job.
With a pause of 6 s, 116 of 400 keys had an empty result. After the fix, none had.

**Cause.** The claim was lost or had expired, and nothing else showed that a call with the key held a lease.

**Fix.** Every call stores its claim in the key's record before it polls, and only a sole claimant may store an empty result. Any other is refused with `UNAVAILABLE`.
A claim ends when its call fails, is cancelled or finds nothing, or else after the poll's and the job's timeouts. The result replaces the claims.

| Option | Why not |
| --- | --- |
| Accept a result only from the holder of the claim in memory | The repeat is that holder, and the job is hidden from it |
| Keep all leases unsettled until they are stored | Leaders wait for a silent node for only 3 s, and two gathering polls would wait for each other |
| Store no empty result | A repeat would get another answer than the first call |
| Only the first call may poll | After its node's kill, a worker that keeps its key would get no job for a job timeout |

**Cost.** A second commit per poll with a key. After a node's failure, the repeat of its open poll is refused instead of empty, until it gets a job or the claim expires.
Of two long polls without a job, the earlier one is refused if the other outlasts it by 500 ms.

**Tests.** `PollClaimTest`, `PollClaimSimulationTest`, `IdempotentPollClaimTest` and `scripts/history/stalled-poll-answers-no-jobs.py`.

## Concurrent polls omitted jobs across a stall

**Found by** a model, as the limit of the stored claims.

**Symptom.** After a stall of 1.5 s, the stored result of a poll that does not wait lacked the jobs that the stalled call held. With a pause of 6 s, 135 of 400 results had only the newer of two jobs. After the fix, none had.

**Cause.** Only an empty result needed a sole claimant. A result with room for more jobs also says that no further job exists.

**Fix.** Such a result needs a sole claimant too. A rejected call returns its jobs, then releases its claim, and fails with `UNAVAILABLE`.
The release invalidates the other call's evidence, so both can fail, and the retry gets all jobs.

**Option that lost.** Accepting the stalled call's result after the repeat has released its claim. The partition cannot tell whether that call polled before or after the repeat.

**Cost.** If a node is killed during such a poll, or its outcome is unknown, repeats with its key fail until they are full or the claim expires, after the job timeout plus 11 s. A new key is not affected.
`PollClaimSimulationTest.repeatWithRoomGetsTheJobAfterTheKillOfTheFirstCallsNode` shows that as an expected failure.

**Tests.** `PollClaimTest`, `PollClaimSimulationTest.repeatOmitsNoJobThatTheStalledFirstCallHolds`, `IdempotentPollClaimTest` and `scripts/history/stalled-poll-omits-jobs.py`.

## The repeat of a long poll got the stored result late

**Found by** an independent model tester of the job delivery fixes.

**Symptom and cause.** A call did not read the key's record while it waited, so it got another call's result only with its next job or at its timeout.

**Fix.** It reads the record every 500 ms. A notification by the leader would need the same reads after a leader change or a slot move.

**Cost.** Two reads per second for each open poll with a key.

**Test.** `IdempotentPollRepeatTest`.
