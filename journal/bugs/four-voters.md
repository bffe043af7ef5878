# A group of five was lost after a demotion and two erased disks

- **Found by** an independent model tester of Raft.
- **Symptom.** Three of five disks were intact and all nodes ran, but the group never elected a leader, and no command helped.
- **Cause.** Resumption and `continue-without` were written for a pair of voters. Among four, no single voter is in every quorum.
- **Fix.** The three rules now hold for any size.
  - Wiped nodes resume their replicas if the absent voters together block every quorum.
  - In that same case their answers admit nobody, since an old disk could otherwise resume them.
  - `continue-without` applies to each set with an even number of voters. A majority of the other three is two of four, which intersects every quorum of three.
- **Rejected.** Not demoting among five voters: each restart beside a dead node would then cost a voter until the replacement.
- **Cost.** None.
- **Test.** `VoterSetTest.fiveReplicasSurviveADemotionAndTwoErasedDisks`, `operatorContinuesWithHalfOfFourVoters`.
