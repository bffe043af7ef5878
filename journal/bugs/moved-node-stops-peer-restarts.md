# After a node's move, peers with an edited `members` do not restart

- **Found by** an independent model tester of the operator's procedures, with `scripts/operator/moved-node-stops-peer-restarts.py`.
- **Symptom.** A node was added, `members` was extended on the running nodes, and another node was moved. Each of the others then exited with code 70 at its next start, and named the entry.
- **Cause.** The record has one checksum of a node's whole setting. After any edit, the untouched entry of the moved node counts as a changed one that contradicts the record.
- **Change.** The move procedure now includes the update of `members`.
- **Undone.** `427c18aa` recorded former addresses and accepted them. A node that was down while its peers moved back then never probed them, and waited without a message
  (`scripts/operator/moved-back-peers-stay-unreachable.py`, by a tester of that fix). That is worse than an exit that names the entry.
- **Rejected.** Clearing the checksums at a move: running nodes report them again with their next heartbeat.
- **Fix.** From feature level 5, a member's record has its last four addresses. An entry that names one is probed like any conflict, which finds peers that have moved back. It is accepted once any peer has answered, or after the 10 s.
- **Cost.** A start with such an entry takes 10 s longer if no peer answers. If all peers have moved back and none runs in those 10 s, the node logs the entries and waits until its next start.
- **Tests.** `RejoinTest.changedMembersMayNameAFormerAddressOfAMovedMember` and `nodeThatWasDownFindsPeersThatHaveMovedBackToFormerAddresses`.
