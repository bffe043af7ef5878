# A publication was acknowledged after its TTL had ended

**Found by** an independent test of 0.4.0.

**Symptom.** Both followers stalled for 5 s. A publication with a TTL of 4 s was then acknowledged, and an instance that began to wait 20 ms later missed it.

**Cause.** The expiry was fixed when the leader executed the request. Neither a late commit nor a retry after a change of leader moved it.

**Fix.** A retry that finds its own message restarts the TTL, also for the waits that have skipped it meanwhile. A leader that would release the answer over 500 ms after the execution sends `INTERRUPTED` instead, so the gateway retries.
The retry may take longer, and does not revive every message ([why](retry-revives-expired-message.md)). A client's own repeat with an idempotency key restarts nothing, because its first call may have been answered.

**Cost.** One small object per publication with a TTL, a second transaction after a slow commit, and about 20 bytes per such message with an idempotency key.

**Test.** `HeldEffectSimulationTest.ttlStartsAtTheAnswerOfAPublicationWhoseCommitStalls` and `CommittedTimeTest.retryOfAnUnansweredPublicationRestartsItsTtl`.
