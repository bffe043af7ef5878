# A demotion for a stalled disk permitted no takeover

**Found by** an independent test of 0.4.0.

**Symptom.** On five nodes, a stalled voter was demoted, a second voter was killed, and the stall ended. The partitions stayed without a leader.

**Cause.** A demotion is arbitrated only if its node is recorded as down. A stalled node counted as up until a write of the metadata had been pending for 10 s, and 3 s more. The demotion came after 9 s.

**Fix.** A node also reports a stall of its log or state store, after six election timeouts, so that the record precedes the demotion by about 3 s. Raft is unchanged.
Making a demotion arbitrated afterwards is [unsafe](../arbiter.md), and delaying it would lengthen the time in which a restart waits for the stalled voter.

**Cost.** A node whose disk stalls is shown as down after about 6 s instead of 13 s or more.

**Test.** `ArbiterTest.replicaThatWasDemotedForAStalledDiskReplacesALostVoter`.
