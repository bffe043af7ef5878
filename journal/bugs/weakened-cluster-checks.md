# Weakened checks of the audit and of the cluster tests

- **Found by** a model's review of the tests' history.
- **Audit.** Every confirmed status of any node was already required to be monotonic. A restart beside a failed node must now serve in 10 s instead of 30 s,
  and a key is excused only while its own partition, or the other end of its move, lacks a majority. The slot comes from the key of an acknowledged probe.
- **`CrossSlotMessageTest`** runs with the default settings and with fixed leaders. The defaults alone would be weaker, because the slow node hands over its partition.
- **`TestCluster`.** It no longer sets `warm-up` or `degraded-delay`, and no test needed a change. A start takes up to 20 s longer. Tests that set `warm-up` themselves keep that.
- **`MetadataChecker`** accepted the absence of any group below the highest id. An earlier version must now have recorded it as retired.
  The simulator's `LeaderRecordInvariant` rejects such an absence too, and the return of a dropped group. It samples the versions, so it also accepts a group that a running resize could retire.
- **`ElectionTest`** had [lost a planned handover](planned-stop-misses-silent-failure.md), and has it again.
- **`ScaleTest`** is unchanged. Its old bound, 10,000 iterations in the first 200 ms, required pacing from the start, which makes the order of a finite
  loop's steps depend on timing. The test now bounds each transaction, the unpaced iterations and the paced rate.
