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

## Tried or considered, and dropped

| Option | Result |
| --- | --- |
| Raft's tasks and their flush before the engines' runs | Six stalls of 306 to 943 ms against four of 344 to 456, together with the shorter warm-up. The waits moved into the engine's queue. See [the path of a request](request-path.md) |
| Three partition loops on 4 cores | Not built: with the measured utilizations, five loops pack onto four threads with a peak of 0.6 cores, and six with 0.72 |
| Answering a pre-vote again after the voter's own reset | Not built. In 1 of 3 traced kills, one survivor saw the reset 4 ms after the other, and three groups waited 8 ms for their retry. No rule of elections has changed |
| Ending a stopping node's streams gradually | Not built. The generator moves all its workers once the node is unready, whatever the node does, and real workers do not share a process |
