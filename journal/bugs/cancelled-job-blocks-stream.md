# A cancelled job blocked its stream after a resize

**Found by** an independent model tester of clients.

**Symptom.** A worker's stream got no job until a cancelled job's timeout, although the worker had sent its result through another node.

**Cause.** Such a job counts until its result. Only the engine that pushed it knew which gateway to tell, and that engine no longer owned the slot.

**Fix.** An engine that gets a result for a removed job of an unknown gateway tells all gateways. Forgetting cancelled jobs at each leader change or move was rejected: it overfills the worker.

**Cost.** One small event per gateway for each such result.

**Test.** `StreamingWorkerSimulationTest.streamContinuesAfterTheResultOfACancelledJobWhoseSlotHasMoved`.
