# Placement of replicas, leaders and slots

## Problem

The control leader can die at any step of a resize, a drain or a repair, and the cluster can change
while a plan runs. Placement must also be stable: each needless replica move copies gigabytes.

## Stored plan or recomputation

A stored list of steps is easy to show, but needs repair logic for each way in which it goes stale.
Instead the log holds only intent (a member's intent, a resize's target count, a group's target
replicas), and the planners compute the next few steps from the metadata. A new leader runs the same
code. The dry run executes the real start of a resize on a copy of the state.

Recomputation can oscillate, so each planner lowers a quantity that cannot fall for ever:

| Planner | Step | Quantity |
| --- | --- | --- |
| Zones | Replace a replica by one in a less used zone | Same-zone pairs |
| Replicas | Move from a node to one with at least two fewer | Sum of squared counts |
| Leaders | Shift one leadership along a chain of partitions | Sum of squared counts |
| Successors | Swap a partition's second rank with a later one | Sum of the squared leader counts after the loss of its leader's zone |
| Resize | Move a range from a partition above its quota to one below | Slots above quota |

Leaders need chains, because the busiest and the idlest node often share no partition. A node that
is down keeps its replicas and ranks until the replacement delay (5 minutes) has passed, so a restart
moves nothing. The control group shrinks from five voters to three if a dead voter has no
replacement, because that voter would delay the admission of every other one that restarts.

The second rank was at first arbitrary. [On 48 machines](where-the-time-goes.md), one node with three leaderships then set the rate of the whole cluster. For 64 partitions:

| Second ranks | Most leaderships on a node after the loss of each zone | Single losses that give a node a third leadership |
| --- | --- | --- |
| By the leader counts when the group was created | 4, 3 and 4 | 9 of 48 |
| Balanced by single swaps | 3, 3 and 3 | 5 of 48 |

The best possible is 2 for a zone. That needs chains of swaps, which [the balance of inherited leaderships](leader-balance.md) later added. On three nodes with 16 partitions, the worst case fell from 9 to 8.

[Zones](zones.md) later changed the control group's size and the replacement.

## Slot moves

The larger quotas go to the partitions that are largest now, and a shrink retires the smallest. That
moves the fewest slots, and stays optimal when recomputed after each move; the property test checks
that no slot moves twice.

A move covers about 16 MB and at most 128 slots. Its size comes from the mean over the cluster, since
a source's own size still includes deleted slots until compaction. A partition takes part in one move
at a time, and the entry that completes a move starts the next.

The rate limit (48 MiB/s) is per node that a move writes to, shared by up to four moves. A limit per
move was rejected by arithmetic: 16 moves at 32 MB/s would write 512 MB/s to each of three nodes.

16 to 64 partitions with 15 GB of state, in simulated time, with fake partitions that copy at exactly
the permitted rate:

| Nodes | Moves | Duration | Dry run's estimate |
| --- | --- | --- | --- |
| 3 | 720 | 234 s | 258 s |
| 48 | 720 | 58 s | 64 s |

## Moves by load

A partition is hot after 60 s above 1.5 times the mean and above 2,000 commands/s, and until it falls
to 1.2 times the mean. A busy slot moves only if its load is at most 75% of the gap to the coldest
partition; the reverse move then fails the same test. A slot that is too busy stays, and the others
leave until they carry under 5% of the load. These thresholds are reasoned, not tuned on real traffic.

## Restoring an outgoing voter

If a learner died and the only other candidate was the outgoing voter's node, that node got a new
identity. Its disk holds one replica per group, so the group first ran with two voters.

| Option | Result |
| --- | --- |
| Keep the dead learner in the target | Three voters, but the change never ends and blocks later repairs |
| Put the old identity back | Unsafe if the group has removed it: promotion admits a learner, which assumes that it never voted |
| The same, and the leader ignores a target that names a removed identity | Chosen |

In the rare second case, the report of the committed voters makes the planner issue a new identity. At first the
planner restored a voter only one epoch behind the target, because after two unfinished changes the group may have
dropped it without a new epoch. The leader's report shows such a removal, so the planner now reads that too, and always
restores. The step with two voters remains only if a superseded change commits while its report is delayed, and a
further change returns to its new node before that report arrives. [Closed later](bugs/unreported-voters.md).

## A destination that was down and nearly full

The planner once chose such a node. The code had two gaps. `MembershipTest` reproduces the first, by a drain just after the control leader dies. A new control leader
plans after 500 ms, but marks a silent node down after 3 s, and an unreported disk counted as unlimited. It also ignored
the member's nearly-full flag. A node now receives a replica only if it has sent a heartbeat in this term, its next one is not
overdue, and the flag is clear. Empty partitions avoid a nearly full node if they can.

## A new partition that never elects

Admission needs all three initial replicas, so a node that died as its partition was created blocked the
resize and every deployment until it returned. The coordinator now retires a partition that has no slot, no
leader and a replica that is down, after the source has aborted any move to it, and creates another.
Deployments no longer wait for a partition without slots or moves, since no move starts before it has them.

## What failed

- Counting moves per node instead of summing their rates. Near the end of a resize fewer pairs remain,
  each gets a higher rate, and a node received up to 72 MiB/s. 36 of 40 seeds showed it.
- Choosing the least loaded node in an unused zone, with random ties. The last idle nodes can all be
  in one zone, which forced a spread of two replicas (1 of 40 seeds). The emptiest zone now wins ties.
- Reverting a stuck replica change to the old replica's identity, to save a copy. The group may
  already have removed that replica, so control alone cannot decide it. It now works because the
  group's log decides; see "Restoring an outgoing voter".
- Letting the second rank succeed a replaced preferred leader. In a real wipe, two groups then took
  the leadership from the replica that had just won the election. The recorded leader now succeeds it.
- Selecting nodes with a stream and chained comparators. Placing 2,048 partitions on 1,000 nodes took
  1.4 s of real time on the control leader's thread, above the election timeout; a plain loop takes
  0.3 s (single runs on a busy machine). At that size an idle planning pass took 14 to 42 ms, and one
  with a tenth of the nodes dead 90 ms. The planner's CPU time, not traffic, is the first limit there.

## Review of the relaxed metadata check

`MetadataChecker` now lets a target name a replica that is still a committed voter. Someone who had not written the change read
it. The rule existed so that an identity which has voted is never promoted as a fresh learner. `MembershipChange` now enforces
that itself, by treating such a target as void once the voter has been removed, so the relaxation loses nothing.
