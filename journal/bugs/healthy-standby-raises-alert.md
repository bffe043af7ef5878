# A healthy standby raised the critical alert

**Found by** an independent test of 0.4.0.

**Symptom.** `TierflowPartitionWithoutEngine` fired for good, and `status` reported the purge watermark.

**Cause.** A standby's engines serve no slots, and its watermark stays 0.

**Fix.** While the gauge `restoring` is 1, the rule asks for an engine per partition. The watermark counts from the finish.

**Cost.** None.

**Test.** `StuckWorkProblemsTest.standbyHasNoWatermarkToAdvance`, `alerts-test.yml`.
