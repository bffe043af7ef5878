# A surge of creations that take two transactions was admitted

**Found by** an independent test of 0.4.0.

**Symptom.** At twice the capacity, a third of the calls ended after 10 s with an unknown outcome.

**Cause.** A call that waits for its instance's remaining steps is held, and a held call returns its credit. Only the limit of 100,000 held calls bounded the unfinished instances.

**Fix.** While 32 new instances of one process or message name have unfinished steps, the leader refuses further such calls. They wait at their gateway, where they count as a backlog and are certainly not applied.
Those refusals first earned credit as any response does. The gateway then saw no backlog, and a fifth of the calls were still in flight at their deadline. They now count as queued.
Keeping the credit was rejected: eight long creations would then block all other calls of a gateway.

**Cost.** A loop over the loaded instances per request. Long steps that a call causes in an existing instance are not counted.

**Test.** `LongRunTest.creationsAreRefusedWhileManyOfTheirProcessHaveUnfinishedSteps`, `RequestQueueTest.refusalsForAnOverloadEarnNoCredit`.
