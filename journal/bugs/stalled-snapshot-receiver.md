# A disk that stalled during a catch-up blocked the snapshots to all other nodes

**Found by** an independent model tester of consensus and storage: `scripts/core/stalled-receiver-blocks-snapshots.py`.

**Symptom.** The stalled node could not be removed. After 120 s its successor had received nothing.

**Cause.** A node sends two snapshots at a time, and a transfer ended only on silence. The stalled receiver answered each repeated chunk, so it kept both permits, and the sender's table files.

**Fix.** A transfer that holds those fails when its receiver has written nothing for the existing timeout of 30 s. That alone would let the next attempt take the permit again,
so a receiver accepts an offer only once the group's earlier store operations have ended.

**Rejected.** Releasing only the permit would keep the exports of all the sender's groups open for as long as the stall lasts.

**Cost.** A disk that cannot write one window, at most 8 MiB, in 30 s never completes a snapshot. Each two transfers that had been accepted before the stall still delay the others by 30 s.

**Test.** `SnapshotTest.receiverWithAStalledDiskDoesNotBlockTheSnapshotsOfOthers`.
