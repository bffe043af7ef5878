# A Raft core that returns effects

## Problem

`Replica` exposed its parts as fields, and each part called the others and the host through it: one cycle of
16 classes with 32 calls of `replica.host`. The role was an enum beside a nullable `leader`, assigned in four
places without a check. A session's listener ran in the middle of a protocol step.

## Options

| Option | Verdict |
| --- | --- |
| One batch object with a list per kind of effect, as in etcd | Loses the order between kinds. The end of a session must precede the report of the next leader |
| Return entries to persist, and read the log through a second, unstable buffer | `GroupLog` already is a non-blocking buffer. A second one would copy each entry for no new guarantee |
| **One ordered queue of sealed effects; the core writes to the log's buffer, and the driver syncs it** | Chosen. One small record per message; effects without parameters are enum constants |

Read-only inputs (the monotonic clock, a stalled disk, the campaign delay of a node that is warming up) come through
`LocalConditions`, so the core knows why it waits no more than it knows what a thread is.

## What changed in the order of events

- Listeners now run after the step that caused them. A session therefore reads its indexes from the `Leadership`,
  which freezes them when it ends, and not from the log, which the same step may already have given to a new leader.
- `TimeoutNow` leaves in the flush that ends the loop iteration. Sent within the step, it could precede a
  last proposal that the listener makes when it learns of the transfer.

## Cost

Three replicas in one thread of the module's test cluster, per committed entry, in three runs on an overloaded machine:

| | CPU time in µs | Allocation in KB |
| --- | --- | --- |
| Before | 24.5, 18.2, 15.6 | 13.0, 12.8, 13.4 |
| After | 20.6, 22.2, 14.1 | 13.8, 13.8, 13.9 |

The times do not differ beyond their noise. An entry holds the commands of about 2 ms, so the added allocation is per batch, not per message.

## A mistake

The transfer first counted its own ticks, after the leader's check for an overdue transfer instead of before it. The
check then never saw the deadline, and a leader with a stalled disk never resigned. All 169 tests of the module and 512 seeds
passed; `RecoveryTest.leaderThatCannotReadItsLogForASuccessorResigns` failed.
