# After a node's move, peers with an edited `members` did not restart

- **Found by** an independent model tester of the operator's procedures, with `scripts/operator/moved-node-stops-peer-restarts.py`.
- **Symptom.** A node was added, `members` was extended on the running nodes, and another node was moved. Each of the others then exited with code 70 at its next start.
- **Cause.** The record has one checksum of a node's whole setting. After any edit, the untouched entry of the moved node counted as a changed one that contradicts the record.
- **Fix.** `node move` records the member's former address, and an entry with such an address is only logged as outdated. The move procedure now includes the update of `members`.
- **Rejected.** Clearing the checksums at a move: running nodes report them again with their next heartbeat.
- **Cost.** One optional field in a member's record, with at most 16 addresses.
- **Limit.** A control leader of an earlier release records no former address, and discards those of a running member. The entry must then be corrected.
- **Test.** `RejoinTest.changedMembersMayNameAFormerAddressOfAMovedMember`.
