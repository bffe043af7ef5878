# Two demotions in a group of five

## Problem

Five replicas in three zones are two, two and one. [Demotion](demotion.md) removed one voter at most, so after the loss of a zone with two, one dead voter
stayed. Each survivor that restarted then waited for it. That [stopped the control group](bugs/second-dead-voter-blocks-restarts.md) of any cluster of five or more nodes.

## Options

The voters are A, B and C, after D and E have been demoted. Two of the five disks may be old or empty.

| Option | Verdict |
| --- | --- |
| Demote two, and keep Raft's majority: two of three | **Loses writes.** A and B commit, both are rolled back, and they ask only C, which never had the entry. This was the obvious reading of "demote two" |
| One control voter per zone | Leaves partitions with five replicas as they were, and tolerates one lost disk instead of two |
| Two of three voters, and a third copy on any member | Argued, not modelled. A, B and D commit; A and B are rolled back; the result is the same, since admission does not wait for D. Waiting for D whenever two voters restart would repair that, and would stop a zone's survivors after a power loss |
| **Demote two, and a quorum is all three** | Chosen. With D and E down, plain Raft needs the same three |

The rule: a majority of the members remain voters, and a quorum is a majority of the voters and at least half of the members. For three replicas nothing changes.

A configuration stores its quorum size if that is more than a majority, for each set of a joint configuration. Deriving it from the member count was the first plan.
It fails twice: the outgoing set's members are not stored, and `continue-without` must lower the quorum. Stored configurations of earlier releases keep their meaning, because 0 is the majority.

**The price** is that of three replicas: if C is lost while D and E are demoted, the group stops even after they return. Before, D alone would have ended that outage.
It cannot be avoided: if A, B and C may serve after A and B have restarted, then A, B, D and E must not commit without C.

## The model

[`models/demotion.cpp`](models/demotion.cpp) has terms, votes, joint configurations, announcements, both rounds of admission, restarts, rollbacks to any prefix of a present or
overwritten log, wipes and resumption. A change demotes or promotes one or two replicas. `models/demotion.sh` runs all cases.

| Removed rule | Result | Simulator patch |
| --- | --- | --- |
| The quorum of three | A lost entry, in random walk 88 | `enlarged-quorum` |
| The same only for the outgoing set | A lost entry, in walk 149,028. For example, A, C and the promoted E commit, and the old copies of A and C ask only B | `outgoing-quorum` |
| At least three voters | A lost entry, in walk 319 | None: the quorum of two voters cannot be three |
| The log position that admission reports | A lost entry, in walk 83 | `admission` |
| The limit of two damaged disks | A lost entry, in walk 31 | None: it limits the faults |
| A new admission after a lower answer | A lost entry, in walk 242,903 | `readmission` |
| Resumption | No commit with all nodes up | `resumption` |

The first 300,000 walks with all rules passed, and I took the rules for safe. Walk 368,758 then [lost an entry](bugs/entry-escapes-admission-rounds.md), through a fault of admission that is older than demotion. With its fix:

| Search, five replicas | Bounds | Result |
| --- | --- | --- |
| Random, from 0, 1 and 2 demoted | 4 terms, 4 changes, 2 writes, 2 restarts, 4 rollbacks, 2 wipes | 3 million walks safe; 300,000 also available |
| Exhaustive, 2 demoted | 2 rollbacks, 1 term, 1 write | 50,280,809 states |
| Exhaustive, 2 demoted, with availability | 2 rollbacks and 1 change; 2 rollbacks and 2 wipes | 64,850,885; 163,726 states |
| Exhaustive, 1 demoted | 2 rollbacks, 1 change | 70,978,073 states |

The exhaustive cases treat an admission as one action. One with both a change and a further term did not end.

**What the search does not show.** The walks did not find the removal of the announcement or of the second round of admission, in 300,000 and 600,000 runs. The exhaustive search finds the
first with three replicas. So the walks miss histories with a dozen exact steps, and the exhaustive cases are small: with five nodes and separate messages, the smallest
useful one had not ended after 8 million states. Not modelled: changes of the members, lost unsynced entries, snapshots and `continue-without`.
`ConfigurationsTest` checks that each quorum after `continue-without` intersects all earlier ones.

## The timeout follows the clock

The 9 s were 180 ticks, and each tick is scheduled when the previous one has run. [A shortage of CPU](bugs/cpu-shortage-delays-demotion.md) stretched them to 21 s.

The monotonic clock alone is wrong too. After a pause of the leader, every follower has been silent for its whole length. The leader could then demote the live one of two,
and the joint configuration would need the dead one. So the peer must also have missed an election timeout of ticks (`demotion-after-pause`).
