# During a zone's outage, one restart stopped every group of five

**Found by** an independent model tester, with six nodes in three zones.

**Symptom.** A zone with two control voters lost power. One surviving voter was then restarted with SIGTERM, at any time before `replace-after`. Deployments stopped, and so did the replacement of
the dead replicas. With `replicas: 5`, 29 of 64 keys stopped too, and with three replicas none.

**Cause.** A leader demoted one voter at most. The restarted replica waited for the second dead voter's answer, and two of four voters are no quorum.

**Fix.** [Two demotions, with a quorum of three](../demotion-in-groups-of-five.md).

**Test.** `FiveReplicaDemotionTest`; the patch `second-demotion`.
