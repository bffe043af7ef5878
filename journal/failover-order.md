# Who learns of a kill first, and which loop takes the work

**Problem.** After [the failover's chain](failover-chain.md), a kill stalled clients for 187 ms in the median. The limit is the death of the process (2 ms), a pre-vote, a vote, the term's first commit and the two commits of a message to another slot:
about 15 ms on idle loops, and 40 ms at the commit time of scale 0.66.

## The timeline before

A patch that is not in the repository stamped a quarter of the requests at twelve points, and each step of a failover. Three nodes of 4 cores at scale 0.66 with 100,000 instances, four kills.
A second cluster saturated the machine's other half, which is why these stalls (344 to 456 ms) are twice the published ones. Times are in ms from the first reset of a peer's connection.

| Step | First group | Last group |
| --- | --- | --- |
| The killed process's last event | -17 to -10 | |
| Pre-vote sent | 3 to 7 | |
| Leads | 13 to 28 | 21 to 40 |
| The term's first commit | 19 to 45 | 27 to 68 |
| Engine started | 22 to 51 | 44 to 96 |
| First responses released | 50 to 89 | 97 to 192 |

| The slowest | Waited | For |
| --- | --- | --- |
| Publication to a moved partition | 183 to 280 | A leader 34 to 99, the engine's queue 32 to 68, its batch and commit 39 to 91 |
| Publication to another slot | 270 to 425 | The same, and 101 to 245 for the other slot |
| Completion of a job | 196 to 384 | 33 to 246 for its worker's new connection |

In a profile of the first 300 ms, the processes use 1.4 times their usual CPU, and no frame stands out. Accepting 666 connections is about 5%, and the recovery scans 4%.
So the stall is the time without a leader, plus the time in which the busiest partition loop works off the backlog from that time.

## Changes

**Peers learn first.** The 10 to 17 ms before the first reset were the killed node's client connections. Linux queues the release of each file on a stack, so it closes the highest descriptor first,
and the connections between nodes are the oldest. Each of those now has a duplicate above the clients' descriptors.

| From the kill to the reset, ms | Without | With |
| --- | --- | --- |
| A script with 700 other sockets, twice | 13.4, 9.8 | 2.2, 2.0 |
| A node with 666 clients, from its last event | 8, 14, 9 | 3, 2, 4 |

The gain grows with the clients: about 15 µs each. On a kernel that closes in the other order, the duplicate would make peers learn last, as they did before.

**Even loops after a failure.** A node spread its second-rank groups evenly over its loops, but not those of each single peer. Leaders on a survivor's two loops, with 16 partitions:

| Failed node | Before | After |
| --- | --- | --- |
| 0 | 6 and 2; 4 and 4 | At most one apart |
| 1 | 4 and 5; 4 and 3 | |
| 2 | 5 and 3; 3 and 5 | |

**Partition loops move first** when the loops spread at a reset. They had waited while a client loop's channels were registered with another thread. Not measured by itself.

## Result

A quiet machine, the usual command with 200,000 instances, `--downtime 1s --fault-interval 4s` and the tracing patch; three alternating runs of two kills. "Before" is the same commit without the three changes above and the [shorter warm-up](early-return.md).
"After" also had four partition loops instead of two, which was dropped afterwards.

| ms | Before | After |
| --- | --- | --- |
| **Stall** | 258, 134; 215, 145; 239, 148 | 262, 166; 243, 131; 197, 166 |
| Longest wait of a sampled publication | 208, 83; 172, 141; 126, 135 | 169, 95; 153, 126; 197, 83 |
| From the last event of the killed process to the last engine's start | 79, 38; 60, 47; 43, 56 | 69, 50; 41, 24; 48, 23 |
| C2's CPU time on both survivors in the first 300 ms | 217, 81; 175, 123; 89, 75 | 391, 172; 318, 161; 266, 215 |
| Jobs that waited for their timeout | 8, 4; 8, 2; 10, 5 | 5, 2; 3, 0; 2, 0 |
| Until the node is healthy again, s | 24.1 to 25.0 | 17.0 to 19.7 |
| Stall at its return | 158, 161; 207, 163; 161, 113 | 259, 224; 395, 233; 242, 179 |

**The stall did not fall:** its median is 181 ms in both. I had expected 30 to 50 ms less. Engines start about 7 ms sooner, and 12 jobs waited for their timeout against 37, but:

- In 9 of the 12 kills, the slowest sampled call was a job's completion that waited about 110 ms for its worker's new connection. One generator process builds all 666, which the nodes accept in 0.1 ms each.
  A stall of 100 ms cannot be shown with that generator.
- The shorter warm-up leaves twice the compilation in a kill that comes 4 s later, and costs about 75 ms at the return. In return, the node leads after 16 to 18 s instead of 26 to 27 s.
- A publication to a moved partition takes about 100 ms: 45 until an engine runs, 10 in its queue, and 30 for a batch and a commit on loops that use 2.7 of 4 cores.

Not measured: 5 million instances. The other scenarios ran only beside builds on the same cores, with the generator on 4: planned stops stalled for 434, 478 and 767 ms, a kill beside a cold node for 628 ms, and `reconnect-workers` for 962 and 856 ms.
There all 2,000 connections were back within 0.75 s, but "workers served" was 3.6 to 3.8 s. That is probably the rule that refuses an empty answer to a poll for 3 s after a node's failure, because the generator counts only an answered poll.

## Tried or considered, and dropped

| Option | Result |
| --- | --- |
| Raft's tasks and their flush before the engines' runs | Six stalls of 306 to 943 ms against four of 344 to 456, together with the shorter warm-up. The waits moved into the engine's queue. See [the path of a request](request-path.md) |
| Three partition loops on 4 cores | Not built: with the measured utilizations, five loops pack onto four threads with a peak of 0.6 cores, and six with 0.72 |
| Answering a pre-vote again after the voter's own reset | Not built. In 1 of 3 traced kills, one survivor saw the reset 4 ms after the other, and three groups waited 8 ms for their retry. No rule of elections has changed |
| Ending a stopping node's streams gradually | Not built. The generator moves all its workers once the node is unready, whatever the node does, and real workers do not share a process |
