# Three restores left the operator without a working remedy

**Found by** an independent model tester of the core, in the [checks of restored disks](restored-disks.md). The scripts are in `scripts/core/`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A one-node cluster that was copied to another address never served | `confirm-disk` dialled the recorded address, which changes only after the confirmation | For the only member, it calls the address that has answered | `NodeIdentityTest.copyOfTheOnlyNodeIsConfirmedAtItsNewAddress` |
| With one replica, a copy from before a partition moved to the node blocked that partition and all deployments | The node created a learner. Only another disk id counted as the loss of an only replica | So does a log that ends before the recorded replica's promotion. `status` names `confirm-disk --accept-data-loss`, which starts the partition again | `RestoreTest.partitionThatARestoredDiskHadNotYetReceivedStartsAgainOnCommand` |
| All nodes restarted, one with a disk of an abandoned history, and all waited. `status` advised confirming that disk | The histories ignore each other, admission answers included, and only a control leader ends the other side | `status` names the conflict, and `confirm-disk` is refused. The wait remains | `RestoreTest.statusNamesTheDiskOfAnAbandonedHistoryAndItsRemedy` |

## Why the third wait remains

Counting the other history's node as wiped would let the two others serve. But nothing on the disks shows which history was abandoned: with two such
backups and one current disk, the nodes see the same messages. The majority would then serve the abandoned history and end the only node that has the
acknowledged writes. `RestoreTest.clusterRestartsWithOneDiskOfAnAbandonedHistory` is expected to fail.

A rule that uses only the disks cannot exist. Let A and B be two histories from one backup, and let nodes 0 and 1 hold A, and node 2 hold B. If A ran first, B is current; if B ran first,
A is. Neither run leaves a trace in the other, so the disks differ between the two orders only in their timestamps. Comparing those was rejected: one wrong clock would then decide
which acknowledged writes are deleted, and fencing uses no clock. The wait loses nothing, and one empty directory ends it.

**Cost.** None.
