# A promotion without options lost all since a partition had stopped

**Found by** an independent test of 0.4.0.

**Symptom.** With one partition down for 40 s, the promotion ended after 35 s without any instance that the other partitions had acknowledged meanwhile.

**Cause.** A record needs every partition, and the standby took the end of the lease for the end of the primary.

**Fix.** A fenced primary rewrites a heartbeat every second while it hears from a partition. The 35 s count from its last change.

**Cost.** Such a promotion waits for the partition or for `--primary-stopped`. A primary of 0.4.0 writes no heartbeat.

**Test.** `LeaseTest.promotionWithoutOptionsWaitsForAPrimaryThatReachesTheStore`, and the one after it.
