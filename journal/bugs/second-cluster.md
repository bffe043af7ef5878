# Empty members created a second cluster

- **Found by** reading the code, and reproduced by independent model testers of Raft and of the operator's tools.
- **Symptom.** Initial members without data created a new cluster, which answered 404 for acknowledged instances.
- **Cause.** A quarantine moves the metadata too, so the node took itself for one that had never been a member. Erased members take 2 s of silence as proof that no cluster exists.
- **Fix.** A node with a quarantined disk counts as initialized: it creates no cluster, and tells the creator that one exists.
- **Fixed later** by [`cluster init`](../cluster-init.md); the rest of this entry describes release 0.3.0. All initial members are erased, their `members` names no later node, and every later node is cut off. Their disks, settings and received messages
  then equal those of a first start, which must create a cluster. No timeout separates the two, since the cut can outlast it. Only a statement from outside can, such as
  a command that every first start needs. That would stop every existing installation procedure, and one that is kept in a start script has the same fault.
- **Proof.** Take a first start, which creates its cluster after some time T. Give the erased members the same settings, clocks and random numbers, and cut them off for longer than T.
  A node's steps depend only on these, its disk and its messages. By induction over the steps, each takes those of the first start, and creates a cluster at T.
  The failing test shows it: its node has the same inputs after the erasure as in the test's first line. A fix must therefore change an input, and a `members` that names a later node does.
- **Cost.** To create a new cluster on directories with a quarantine, delete it first.
- **Test.** `RestoreTest.membersWithQuarantinedDisksCreateNoCluster`. `erasedInitialMemberThatIsCutOffCreatesNoSecondCluster` was expected to fail until then.
