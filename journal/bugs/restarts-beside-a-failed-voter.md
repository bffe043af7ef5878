# A group with two of three replicas up waited for an operator

**Found by** the model of [admission](../admission.md), documented as its price, and reproduced by an independent model tester of Raft. The replicas are A, B and C.

## Removed

| Case | Fix | Why it is safe |
| --- | --- | --- |
| C fails, and B is restarted with SIGTERM within 9 s | B announces its stop. The leader demotes C after one election timeout, and B waits for that. [Changed later](pause-during-planned-stop.md) | A demotion is safe at any time |
| C is demoted, B is wiped and A restarts, in a partition | A counts the answer for the absent B once a control quorum has confirmed the record, and C and every replica of a later target have answered | The record shows that B was a replica when it lost its disk, so by the limit of damaged disks A is intact |

The first design demoted any silent voter at a stop. Stopping a cluster node by node then left two voters, and one damaged disk needed an operator
at the next start. A voter that has announced its own stop therefore keeps the 9 s. A farewell message, with which A would vouch for B's disk, was rejected: A cannot
know that no other process of B ran in between.

## Not removable

These arguments use only what is on the disks. The [freshness token](../freshness-token.md) later removed the first case, unless the machine reboots.

Each case has a twin within the fault model, in which the running nodes have the same disks and receive the same messages, and serving loses an acknowledged write.

| Case | Twin | Command that `status` names |
| --- | --- | --- |
| B crashes before C's demotion, and restarts | C is alive but cut off from A. B votes for C and commits an entry with it. B is then restored to the moment before that vote, and C is cut off from both | `confirm-disk` for B |
| C is demoted, B is lost, and C returns | If A and C may commit without B, then A's restart must ask C, or a restored A and B would elect a leader without those entries. That is the wait which the demotion exists to remove, and C is the node that is known to be down | `continue-without` B |
| C is demoted, B is wiped and A restarts, in the control group | While C was down, D replaced B and committed with A. B, no longer a replica, is wiped, A is restored, and D is cut off. One replica of A, C and D is damaged. No record stands above the control group | `confirm-disk` for A |

The second row is a choice between two outages, not a proof that this one must exist: restarts beside a dead node are far more frequent than a second loss.
On three nodes the third row stops the partitions too, since they then have no control quorum to ask.

**Cost.** A planned stop takes up to 2.7 s longer after a failure, or while a group has no leader.

**Test.** `RecoveryCommandTest`; the three remaining cases are expected to fail. The patch `planned-stop` removes the first fix.
