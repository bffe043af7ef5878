# Placement in zones

## Problem

An independent model tester ran 39 failure scenarios in three zones. Placement spread each group as far as it could, but [the control group's size ignored the zones](bugs/uneven-zones-lose-control-quorum.md),
and [nothing reported a group that one zone's loss would stop](bugs/status-hides-zone-majority.md).

## One definition

A group of n replicas is spread if no zone has more than (n - 1) / 2. `Zones.canSpreadReplicas` says whether some n of given nodes are. The control group's size, the refusal and the warning all use it.
A node without a zone fails alone, and a cluster in a single zone gets no warning.

| Size of the control group | Verdict |
| --- | --- |
| One voter per zone | Tolerates one failed node instead of two, and one damaged disk |
| **Five, unless only three can be spread** | Chosen. With two zones neither can, so five stay |

A shrink used to keep the first three voters by rank, which could all be in one zone; it now drops from the fullest zone. A growth waits while the nodes that would spread it are down.

The report is a warning, not a problem. `chaos`, the audit and operators' scripts wait for an empty `problems`, which a cluster in two zones would never have.
`node drain` is refused like `node remove`, since a drain creates the same state and a removal after it would pass.

## Replacing a zone

| Option | Verdict |
| --- | --- |
| Never replace into a zone that has a replica | No load and no risk of full disks. But each group stays one disk away from an operator's command for as long as the zone is gone |
| Replace while the replica fits, as before | Fills each survivor to within 4 GiB of its limit. Ordinary growth then makes it refuse work, in all its partitions. 400 partitions on six nodes end at 300 replicas per node, where heartbeats are missed |
| **Replace within a reserve** | Chosen: 256 replicas, and space for a quarter more state. The quarter is reasoned, not measured |

The reserve applies only to what no operator asked for, and only across zones. One dead node's replicas spread over its own zone as before.

Reading the planner for this found [that two dead replicas lifted its limits](bugs/two-dead-replicas-lift-copy-limits.md).

## The runner

`bin/zone-failures` is the tester's runner, typed and split. Moving its scenarios into `chaos` or the audit was rejected: both start all nodes in one network stack and one boot, so each of its faults would be new code there too.
It keeps its own small load, which overlaps with theirs, because it measures the wait of each key through a changing set of addresses, and leaves four cores to nine nodes.

Its power loss used to kill only the process, which the freshness token survives. A machine now has its own `/dev/shm` and boot id. Four scenarios then failed, with no wrong answer:

| Scenario | Commands at first | Now |
| --- | --- | --- |
| `power-loss-without-node`, `power-loss-without-zone` | 2: `status` named the time only after the disks | 1: it names both at once |
| `zone-loss-during-reboot` | 3: a needless confirmation of a demoted replica, and one per lost node | 1: `continue-without` takes a list |
| `zone-loss-after-cut` | 2 | 1, where none should be needed. [The arbiter cannot remove it](arbiter.md#the-control-group-cannot-have-both) |
