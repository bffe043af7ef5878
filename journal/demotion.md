# Restarts while another voter is down

## Problem

A restarted replica must hear from all other voters ([admission](admission.md)). With one node of three dead, any restart
of a second stopped the cluster until an operator ran `confirm-disk`.

## Options

A model of admission compared these; only demotion was built.

| Option | Verdict |
| --- | --- |
| The control group as an arbiter | Safe only if every restart consults it. Gains nothing on three nodes |
| A witness | Needs a fourth node |
| A marker in memory that outlives the process | Misses power loss |
| **The leader demotes a silent voter** | Chosen. The two others then ask only each other |

The price cannot be avoided on three nodes: if A and a restarted B may serve without C, then B and C must not serve without A.

## The rules, and the patch that removes each

| Rule | Patch | Without it |
| --- | --- | --- |
| Demote by joint consensus, never below two voters | `demotion`, `two-voters` | A restart waits for the dead node; a sole voter cannot detect its rollback |
| Announce every promotion, and promote at first contact | `announcement` | Two leaders in one term |
| Query demoted replicas too, but wait only for voters and announced ones | `query-demoted` | An old disk waits for a voter that has since been demoted |
| Sync the commit index when a configuration commits | `configuration-commit-synced` | After a power loss, both voters wait for the demoted one |
| An answer for an absent replica does not count if every quorum contains that replica | `absent-answer` | An old disk is admitted by a removed and wiped node |
| A wiped node resumes its old identity at the request of a voter that may campaign | `resumption` | Wiping one of two voters stops the group for good |
| The limit of damaged disks counts demoted replicas | None: it limits the faults | `DemotionTest.oldDisksOfAVoterAndADemotedReplicaFormASecondGroup` shows the fork |

## Decisions beyond the model

These were argued and simulated, but not model-checked.

- **Demotion is invisible to the control group.** The configuration keeps its epoch and lists all replicas in `members`,
  so the assignment, placement and replacement do not change. Clock agreement uses all members too, as before.
- **A promoted replica is not admitted by its promotion**, unlike a learner: it has voted before.
- **Resumption uses a nonce.** The wiped node answers a vote request with it, and the voter's request must repeat it. A request
  that was delayed since before the wipe could otherwise create a partner for an old disk.
- **`continue-without` names the lost node**, and removes it from each set of exactly two voters, also within a joint
  configuration. The first design named the survivor and made it the sole voter. That is wrong in a joint
  configuration, where the lost node and the third may have committed more, and it forks a group if it is run for two survivors.
- **A node in a joint configuration is not ready.** A rolling restart would otherwise stop an outgoing voter that the group still needs.
- With five voters, one was demoted, and a quorum was three of four. [Now two are](demotion-in-groups-of-five.md).

## What a stress run found

Few seeds keep a node down for 9 s, so 600 seeds of the module and 401 of the simulator also ran with a demotion after one election timeout. None broke a safety rule.

- Seven stopped as the model predicts: one of two voters was wiped, and the other restarted.
- Two stopped because one of two voters had a stalled disk but still responded. The leader then stays, so `continue-without` has no effect until that node is stopped.
  The simulator's operator now stops it, and only if some group has no quorum without it.

## Two forks after `continue-without`

A review found both, and `DemotionTest` reproduced each as two leaders with different logs.

| History | Fix | Patch |
| --- | --- | --- |
| A's disk is copied while A is the sole voter, and restored after B and C have returned. A has no voter to query, and elects itself | A sole voter waits for the demoted replicas. Its restart thus needs them or `confirm-disk` | `sole-voter` |
| A continues without B, promotes C and dies. B returns with the voters A and B, and gets `confirm-disk` and `continue-without`. B and C each elect themselves | A replica that knows a committed configuration newer than its log does not campaign as a survivor | `outdated-survivor` |

The second fix needs C's answer. Without it, B cannot know that it was excluded, so the manual counts the named node as a restored disk.

## A fork by two resumed replicas

A review suspected it, and `DemotionTest` reproduced it as two leaders in one term. Resumption assumed that a voter which may campaign has a
current configuration. That holds only if every quorum contains that voter. C is cut off in the joint configuration of its promotion, AB to ABC.
A and B go on, are replaced, and are wiped. C then resumes both, since each is in every quorum, and their empty logs admit each other.
A leader that is cut off with an uncommitted demotion has the same effect with one resumption and one answer for an absent replica.

| Option | Verdict |
| --- | --- |
| Only a voter that is in every quorum requests a resumption | Stops a group for good if one voter is wiped during a joint configuration |
| A resumed replica answers as absent until it has entries | An intact voter that restarts just after the resumption would need `confirm-disk` |
| **A replica with an empty log is not admitted while the empty ones form a quorum** | Chosen (`empty-quorum`). Such a quorum is beyond the limit of damaged disks, so no promised case waits longer |

The simulator's operator used to confirm every disk every 3 s once a machine was broken for good, which could hide any fault of admission.
`OutageOperator` now acts only for a replica that awaits the broken node in a group without a leader, or for a group whose current voters need that node.

## A returning node lost replicas

On three VMs with 10 million instances, each return after 10 s deleted one to three of the node's 17 replicas and copied them again, for 24 to 170 s.
The next kill then stopped those partitions for 23 s. The joint configuration that ends a demotion lists no demoted member, and its outgoing
voters lack the returning one. A leader that reported in those 50 ms told the control group that the replica had been removed, so it got a new identity.
No data was at risk, and the small stores of the tests were copied too quickly for anything to notice. The report now includes each incoming member whose identity is older than the change.
