# Several event loops

The pauses and batch intervals below were later replaced by [loops that share threads](movable-loops.md).

## Problem

One loop ran the connections between nodes, the gateway's routing, Raft and the engines. It was 85% busy at 37,500 messages/s on
three nodes while half of the cores were idle, and two survivors of a failure did not carry 30,000. More cores gained nothing.

## Options

Loops with their own connections share nothing, but multiply connections and thin the batches. Moving the routing to the gRPC thread
adds no hop, but that thread is the next to saturate. The built design keeps the network, the routing and the control group on the
main loop, and gives each further loop its own `ReplicaHost` and `PartitionHost`. They share the log and its fsync.

A group's loop is chosen when the node first sees the group, by the node's rank in it. The id modulo the loop count was the first
idea: placement gives a node ids with a common stride, so all its leaders can land on one loop.

The simulator gives the nodes of a random cluster 0, 1 or 2 partition loops.

## Measured

3 x 4 cores on one quiet machine, 300,000 live instances, windows of 9 s, **one run per row**. Cells are publish p50 / p99 in ms, and
CPU per message in us.

| Partition loops | Longest pause of a loop | 30,000/s | 45,000/s | 60,000/s |
| --- | --- | --- | --- | --- |
| 0 | 1 ms | 19 / 36, 170 | 24 / 79, 137 | 43 / 415, 121 |
| 1 | 1 ms | 18 / 37, 164 | 24 / 50, 144 | 39 / 93, 134 |
| 2 | 1 ms | 20 / 43, 192 | 25 / 53, 156 | 40 / 115, 150 |
| 1 | 0.4 ms | 11 / 25, 193 | 14 / 31, 152 | 24 / 67, 136 |
| 2 | 0.4 ms | 12 / 29, 219 | 14 / 33, 167 | 21 / 59, 149 |

The guess was that 4 cores want two partition loops. One gives the same latency for 10% less CPU, since the cores run out first. The
default is one per four cores; larger machines were not measured.

The shorter pause takes 7 to 15 ms off the median. It costs 18% of CPU at 30,000/s, where there is some to spare, and 1% at 60,000/s.
The default became 0.5 ms.
