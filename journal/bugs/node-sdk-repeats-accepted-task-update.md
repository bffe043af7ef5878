# A planned stop makes a client apply one update twice

**Found by** an independent test of 0.4.0.

**Symptom.** A `setVariables` waited for an `updating` listener when its node stopped. The Node.js SDK repeated it, and overwrote a later, acknowledged value.

**Cause.** "The change was accepted" was always `DEADLINE_EXCEEDED`, which that SDK repeats. The rule that only a call that is safe to repeat gets this status was applied in the router alone.

**Fix.** `ResultWaits` asks `Requests.isSafeToRepeat` too, for every client, and answers `INTERNAL` otherwise.

**Cost.** A changed gRPC status for `SetVariables` without an idempotency key. REST keeps 504.

**Test.** `AppliedStatusTest.changeThatWaitsForListenersTimesOutOnlyIfItIsSafeToRepeat`.
