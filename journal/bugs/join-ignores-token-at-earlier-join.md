# A move to a parallel join ignored a token at an earlier join

**Found by** an independent test of [the refusal of such moves](move-to-join-strands-token.md). 0.4.0 has it too.

**Symptom.** The move was accepted, and the instance later stayed active without an element or an incident.

**Cause.** The check took the other tokens' positions from the scope's elements. A token that waits at a join is a count in its scope, and no element. The migration's check knew that, in its own copy of the rule.

**Fix.** Both use `ElementSearch.streamPositions`. **Cost.** None.

**Test.** `JoinModificationTest.tokenAtAnEarlierJoinPreventsTheActivationOfAParallelJoin`.
