# `node add` failed if its first address was the new node

**Found by** an independent model tester of the operator's tools.

**Symptom.** After 15 s the command reported an unknown outcome, although a member was listed second. `status` printed an empty cluster.

**Cause.** Commands took the first node that answered, even one that had not joined.

**Fix.** They all, `confirm-disk` included, prefer a node that knows its cluster. One that does not is still used if no other answers, because a new cluster may be about to form. The documented command names a member.

**Cost.** None.

**Test.** `AdminClientTest.sendsAnOperationToAMemberInsteadOfANodeThatHasNotJoined`.

## A first address that is cut off

**Found by** a later independent model tester of the operator's tools: `scripts/clients/operator-commands-use-cut-off-node.py`. `status` reported a total outage, and `resize` an unknown outcome.

**Fix.** The first fix was too narrow. A command now takes the first node that reaches the control leader or a majority of the members, and otherwise the one that reaches most.
Requiring the control leader alone would make each command ask all 48 addresses in the outage that it has to repair.

**Cost.** While no listed node reaches either, a command waits for each address: 0.5 s, or 5 s for a silent one.

**Test.** `AdminClientTest.skipsANodeThatIsCutOff`.
