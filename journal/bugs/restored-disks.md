# Restored disks that no voter could correct

**Found by** an independent model tester of the operator's tools. Admission asks the other voters, so it did nothing where there are none, or where all were restored.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A restored only replica led a partition that had moved, and its acknowledged writes were deleted | It was admitted at once | It waits until a control quorum has confirmed the node's metadata (`RecordCheck`), and for the replicas that the record says it may have promoted |
| After such a restore, every deployment timed out | It repeated old terms, whose reports the control leader drops | It enters the recorded term before it campaigns, and takes no request before it has the recorded deployments |
| It handed out jobs of slots that had moved away, or never served slots that it had received | Nothing compared its slot directory with the slot map | `SlotMapCheck` applies recorded moves that the log lacks. A move is recorded only after both logs have it, so an intact log is never affected |
| Discarding an only replica's disk blocked all deployments for good | No leader existed to promote the new replica | Deployments do not wait for it. `confirm-disk --accept-data-loss` starts the group again in a new epoch |
| A restored cluster took the metadata of a node with a later disk, lost instances and crashed | Both histories have the same cluster id, terms and replica ids | Each control leader begins a timeline with a random id. A node acts only on messages of recorded members, takes only metadata that continues its own, and exits if the leader's history is another (`HistoryFilter`) |
| A copy of a one-node cluster led alone after the cluster had grown | The copy names no other node | A marker file has its own creation time in its name (`OriginMarker`). A copied directory without another member waits for `confirm-disk`, or for the cluster to contact it. [Replaced later](one-node-snapshot-serves-alone.md) |

The only control replica of two nodes waits for the other node's metadata, and continues from that copy if it is newer than its log. Without this,
timelines would have ended the intact node after every restore.

## Rejected

- Starting a lost partition again by itself: one start with an unmounted volume would then delete an intact replica.
- The inode number or the change time as the marker: inode numbers are reused after a deletion, and a recursive `chown` at each mount changes the other.
- Checking only directories that are recognised as copies: a snapshot of a volume is the more common restore.

## What no node can detect

- **A volume snapshot of a one-node cluster, started while all later members are silent.** Its bytes, file times and settings are those of that node
  restarting before the cluster grew, and it receives no message in either case. That restart must serve, so the snapshot does too. The same holds for a copy that
  release 0.2.0 wrote, which has no marker.
- A node of an abandoned history that is started together with the restored nodes, before their first control commit. Its metadata then continues theirs.

## Cost

A partition with one replica restarts only with a control quorum or `confirm-disk`, and not while the destination of its unfinished move is down. In a cluster of two
nodes, the control replica restarts only with both. A restored or copied one-node cluster needs `confirm-disk` once. Each metadata version carries up to 64 timelines, about 1 KB.
A restored or discarded partition can issue keys again that its lost writes had used.

**Test.** `RestoreTest`, `OriginMarkerTest`; the patches `record-check`, `slot-map-check` and `timelines`.

## A refusal for a disk that has caught up

One seed, on a build with an [attempt that was removed](pause-in-election.md), ended without progress. A node's disk had been rolled back, and its replicas had caught up between further crashes.
All nodes then lost power, and another never returned. `confirm-disk` refused the first disk as older than the node's last run, probably because no later process had run long enough to record it as current.
That errs on the safe side, and the refusal names `--accept-data-loss`, which then loses nothing.

**Cause.** Only the control group's record said that the disk had caught up. A resumed replica had no such record at all, so it was refused until its replacement, which can wait for a node that is down.

**Fix.** A disk that has caught up adds the recorded process to its own list. A resumed replica marks its hard state, behind its entries in the log. `status` names a restored disk until its mark is durable.

**Limit.** A crash can fall between the last entry and the mark, which follows within about 200 ms if the control group answers. The refusal is then right: only the absent node knows whether that entry was the last.
`DiskEvidenceTest.confirmDiskAcceptsACopyThatCrashesDirectlyAfterItsCatchUp` is the expected failure.

**Test.** `RecoveryCommandTest.confirmDiskAcceptsACopyWhoseCatchUpWasNotRecorded`, `DiskEvidenceTest.confirmDiskAcceptsAResumedReplicaThatHadCaughtUp` and `statusNamesARestoredDiskUntilItsCatchUpIsStored`.
The simulated operator passes `--accept-data-loss` for a disk that was rolled back and still counts as outdated; all checks for lost data apply.
