# Leaderships follow the machines' speed

## Problem

On 48 shared VMs of 4 vCPUs with 64 partitions, calls waited for seconds from 200,000 messages/s on, while the mean node had a vCPU idle. [The run](where-the-time-goes.md) sampled every node every 5 s.
The question was whether the last ones were slow machines, busy loops or crowded leaderships. They were all three, and mostly the product of the first and the last.

| At 300,000 messages/s | Leads | Busy share of each leader's loop | Queued commands | Idle vCPUs |
| --- | --- | --- | --- | --- |
| The six fastest nodes with one leadership | 1 | 0.48 to 0.63 | 1 to 8 | 1.3 to 1.6 |
| The three fastest with two | 2 | 0.49 to 0.61 | 34 to 112 | 1.0 to 1.3 |
| The seven slowest with one | 1 | 0.91 to 0.96 | 600 to 1,050 | 0.3 to 0.7 |
| The four slowest with two | 2 | 0.91 to 0.97 | 850 to 2,500 | 0.3 to 0.4 |
| A node that had inherited a third | 3 | 0.88 to 0.92 | 1,500 | 0.25 |
| A fast node with both leaders on one loop | 2 | 0.96, beside two idle loops | 1,030 | 1.0 |

- **Machines differ by a factor of two, and steal time shows only a part of that.** One node took 0.96 of a loop for one partition at 0.3 stolen vCPUs, and another 0.49 for each of two.
- **The difference lasts.** I had expected it to be noise, in which case no move could help. The nodes' ranks by the client loops' time per call had a correlation of 0.86 after 20 s, 0.77 after a minute and 0.71 after four.
- 16 of the 48 nodes must lead two partitions, and the placement chose them without regard to speed.
- At any time 4 to 8 nodes were degraded, recovering or cold. The planner counted first ranks, so it did not see who led their partitions.

## Changes

| Change | Rule |
| --- | --- |
| One partition loop per core | Four replicas no longer share three loops. An earlier trial of this gained nothing, because nodes with four leaderships then set the limit |
| Inherited leaderships count | Heartbeats carry the node's health. `LeaderBalancer` evens out the healthy nodes, also in groups with a replica that is down. Two zones now lead exactly two partitions per node, instead of up to three or four |
| A slow node exchanges its count with a fast one | Reports carry the engine's busy time. `SlowLeaderBalancer` moves a leadership to a node that has one fewer, and takes at most 70% of the time per command |

All three only reorder a group's ranks or choose its loop. The transfer is Raft's usual one to the preferred leader, with all its conditions, so no safety rule changes. Below feature level 5 the two fields are not sent, and only nodes that are down count as unable to lead.

### Why nothing oscillates

- A step by count lowers the sum of the squared counts. A step that inherited leaderships cause is undone at their return, so it must gain a quarter: 9 and 7 on three nodes stay as they are.
- A step by speed keeps that sum, so no step by count undoes it. Its reverse needs the two speeds to change by a factor of two, and the sender receives nothing by speed for 10 minutes.
- A node is slow only if all its partitions are, so a costly partition does not travel from node to node. The measure is a median over 8 s of one term, which omits a stall and a new leader's backlog.
- No step is taken while a node is suspected or a measured count differs from the planned one, and none by speed while the engines are under 30% busy.

## Options

The planners ran on the recorded health and speed of the 48 nodes, for 495 s and for 265 s of a second run, with three seeds for the elections. A partition's cost is its node's speed, relative to the median, plus a quarter for each further leadership.
At 300,000 messages/s, a loop was full at a cost of about 1.4. **This is a replay and no measurement:** the recorded speeds include the effect of the leaderships that the nodes really had, and a transfer is free.

| Planner | Time of a partition above a cost of 1.4, % | Above 1.75, % | On a node with three or more, % | Transfers a minute |
| --- | --- | --- | --- | --- |
| As before | 19.7; 20.6 | 4.3; 3.9 | 5.2; 6.9 | 8; 8 |
| Inherited leaderships count | 17.8; 19.0 | 4.0; 3.8 | 0 | 10; 9 |
| **And counts are exchanged by speed** | **8.8; 7.6** | **0.7; 0.9** | **0** | **20; 27** |
| And a very slow node gives up its only one | 8.6; 7.5 | 0.5; 0.7 | 0 | 18; 29 |
| Any slow node gives one to a node with as many | Not recorded; 6.5 | Not recorded; 0.5 | Not recorded; 8.9 | Not recorded; 38 |

Its speeds are those of the client loops, and not the engines' own times, which that build did not report. The transfers include those that sort the initial placement. The last two designs need the balance by count to spare the sender for a while. With constant speeds they moved 6 to 22 leaderships again at the end of that time, and gained little.
The commit "Let a slow node pass a leadership to one that leads equally many" has the last one.

Not built:

| Option | Reason |
| --- | --- |
| A leader hands over when its own queue is long | It cannot know what else its successor leads or is about to get, and cannot start a chain |
| The utilization of a node's loops as the measure | It lags after each change of the count, and an idle node looks fast |
| Fewer slots for the partitions of doubled nodes | Slots take minutes to move, and leaders change within seconds |
| Repeating a slow call elsewhere | Only the leader can execute it |
| A lower priority for flushes and merges | The nodes that are last have no idle time, so their merges would only fall behind |

## On one machine

**Equal nodes.** 3 x 4 cores with 16 partitions, 600 workers and no synthetic warm-up. The build before these changes and the one with them, [the paced writes](peer-writes.md) included, ran alternately, beside a second cluster under load.
Windows are 10 s and 6 s. Cells are publish p50 / p99 in ms and CPU per message in us. The checker found no violation.

| | Before | After |
| --- | --- | --- |
| `shipment`, 30,000/s | 17 / 76, 256; 10 / 43, 237; 10 / 52, 242 | 9 / 45, 237; 10 / 62, 243; 12 / 60, 256 |
| `dispatch`, 9,900/s | 10 / 29, 518; 9 / 27, 518; 9 / 25, 525 | 9 / 21, 504; 11 / 138, 501; 14 / 88, 556 |

The CPU is equal. Two of the three windows of `dispatch` had a worse p99, one of them on a busy host; the cause was not found. `relay` and the second cluster, which had a slow node, exceeded the time limit of the runs and gave no figure.

**A starved node is mostly not detected.** Three nodes of one core led 2, 1 and 1 partitions at 6,000 messages/s, and the first shared its core with the generator and a busy process, on a busy machine.

| Build | p99, ms | Moves |
| --- | --- | --- |
| Before | 621; 913 | Degraded once, late |
| After | 1,106; 1,014; 2,419; 971 | By speed in the first run, after 37 s: the longest wait per second fell from 1.5 to 2.5 s to about 0.1. Degraded in the other three, late |

So this case shows no gain. In the last run the starved node reported 39 to 61 us per command and the others 58 to 67, and its engines were 10% busy. Its runs are shorter than a time slice, so the waits for the core probably fall between them.
The measure sees a machine that executes slowly, and a loop that is full. I had meant to count a congested node as loaded too, which would not have helped, since the ratio fails as well. The delay of a loop's ticks is the next candidate.

## Cost

A transfer under this load took 10 to 440 ms until the successor's election, and the new leader starts with an empty cache. The engine reads the clock once more per run.

## What stands in the way

| Target | Obstacle | Measurement |
| --- | --- | --- |
| A p99 of 100 ms at 100,000/s | The round trip between these VMs. A tenth of the messages needs three commits in series | The median node's delay by its probes was 9 ms, and a commit took 9 to 16 ms. In the second run the best of the 48 gateways had a p99 of 193 ms and the worst of 244, so no single machine causes it. [No pacing](peer-writes.md) changed it |
| A longest wait of 1 s at 200,000/s | A host withholds 2 vCPUs from a leader for 5 to 15 s. That is shorter than any measurement on which a move could rely, and under this load not four times the peers' delay | Nodes with one leadership and 2 stolen vCPUs queued 400 to 2,400 commands while they counted as healthy |
| 400,000/s without a refusal | CPU on the nodes that lead two. By estimate, about 17 machines were fast enough for that at 300,000/s, and 16 are needed | Those nodes had 0.25 vCPUs idle. Of the 4, the network's tunnel took 0.9 and the host 0.5 |

A leader's profile at 250,000/s is flat: the engine 27% of the JVM, sockets and envelopes between nodes 13, job demand 6, gRPC 9, and the threads of the store and the log 19. A partition count that is a multiple of the nodes' would take a third off the busiest leaders (calculated).
