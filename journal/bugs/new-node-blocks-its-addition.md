# `node add` failed if its first address was the new node

**Found by** an independent model tester of the operator's tools.

**Symptom.** After 15 s the command reported an unknown outcome, although a member was listed second. `status` printed an empty cluster.

**Cause.** Commands took the first node that answered, even one that had not joined.

**Fix.** They all, `confirm-disk` included, prefer a node that knows its cluster. One that does not is still used if no other answers, because a new cluster may be about to form. The documented command names a member.

**Cost.** None.

**Test.** `AdminClientTest.sendsAnOperationToAMemberInsteadOfANodeThatHasNotJoined`.
