# A snapshot of a one-node cluster served alone after the cluster had grown

**Found by** an independent model tester of the operator's tools, and listed as [undetectable](restored-disks.md#what-no-node-can-detect). A review of library assumptions added that
`cp -a` passed too, on a file system without creation times.

**Symptom.** The restored node led all partitions while the later members were silent. Its acknowledged writes were lost once they reached it.

**Cause.** The node served unless it found evidence of a copy. A volume snapshot leaves none.

**Fix.** It waits unless it has evidence of the opposite: its [freshness token](../freshness-token.md#one-node-clusters), a confirmation, or a cluster that can never grow.

**Test.** `RestoreTest.volumeSnapshotOfAOneNodeClusterServesNothingAfterTheClusterHasGrown`, `TokenRestartTest`, `TokenFileTest`; the patch `token-only-member`.
