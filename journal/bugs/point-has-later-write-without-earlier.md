# A point can have a client's later write without its earlier one (open)

**Found by** an independent test of 0.4.0.

**Symptom.** With one node's link delayed by 0.2 s, a restored point had a creation without the one that the same client had made before it through another gateway.

**Cause.** A checkpoint travels in the metadata and between nodes, but stock clients carry none. Each partition ends the cut when it learns of it.

**Fix.** None. To order two writes that only a client relates, no partition may answer a write after the cut until every partition has ended that cut. Every second, all answers would then wait for the slowest node, and one partition without a leader would stop all, against the promise that no commit waits for a backup. A cut at an agreed future time would shrink the window to the error of the clocks, but only while the metadata arrives before that time. Neither was built.

**Cost.** None.

**Test.** `RestorablePointTest.pointHasAClientsEarlierWriteIfItHasTheLaterOne`, which is expected to fail.
