# A token that was moved to a parallel join fired it alone

**Found by** an independent test. 0.4.0 has it too.

**Symptom.** The join's successor began early, and the other branch's token then waited for good.

**Cause.** An activation is the gateway's firing. It names no incoming flow, so it cannot stand for one token.

**Fix.** It is refused while another token waits at the join or can reach it. Forcing a join still works together with the termination of those tokens.

A second reader found two remaining paths, which are now refused too: moves of all branches to the join fired it once for each, and start instructions were not checked.

**Test.** `JoinModificationTest.parallelJoinIsActivatedOnlyWithoutOtherTokensForIt`.
