# Two processes as one node

## Problem

A stopped cluster's data directories were copied and started on other ports beside the original. The copies dialled the stored
addresses, and the peers took each connection's claim of node id and address as true. Two processes then voted and acknowledged
as one replica, and production crashed with two leaders in one term. A changed `members` had no effect after the first start.

Nothing on disk can distinguish a copy from its original. Admission handles a copy that starts after its original has ended. The
missing rule is that the original has ended, as far as any voter can tell.

## Options

| Option | Why not |
| --- | --- |
| Store the address on disk, and refuse another | Misses a clone with the same configuration, and an empty node with a member's id. Kept as the first check, for its clear error |
| A start counter on disk, highest wins | A copy that restarts often enough wins. A restored disk loses to its dead original |
| A lease from the control group | Partitions must restart without a control quorum, and the control group's own voters need the same protection |
| Refuse a second process while the first is connected | The copy wins whenever the original is down, and different peers can choose differently |
| An address epoch in the handshake | A copy that moved nodes in its own network would hold a higher epoch, and could take over a member |
| Dial back (chosen) | Costs one extra connection per pair and process start, and needs connections in both directions |

## Design

Each process has a random incarnation. A node accepts a connection only if its own dial to the recorded address has returned that
incarnation. The address is the one thing that a copy cannot share.

A name can still move to a second process while the first runs. The peer then marks the first as superseded, for good. That is enough:

- A new process votes only after all other voters have answered it, and each of them has dropped the old process before it answers.
- Two processes that start together cannot both be admitted. Voter A would have to switch from P to Q, and B from Q to P. P's second
  round at A follows its first at B, so B switches before A. Q's rounds need the opposite order.
- A peer that restarts forgets, so nodes exchange the superseded incarnations when they connect. It learns them from the voters that
  admit it. A process that finds itself in the list exits.

A refused process exits if another one answered at its address and no node has ever dialled it. Exiting on every refusal would also
end a node whose name resolves late.

The list was first kept in memory only, on the assumption that forgetting it needs a joint restart and resolvers that disagree. It needs neither.
P is cut off, its peers restart one after the other, and Q takes the name: nobody has seen both. When the name returns to P, the peers supersede Q,
and P votes with a stale log and without admission. So each node now stores its peers' last processes as well as the list. The write is asynchronous,
because a synchronous one would put an fsync into every reconnection; losing it takes a crash of all peers within that write.

The JVM caches a name for 30 s, which would have delayed a node with a new IP address by that long. The cache is now 1 s.

An unchanged `members` may be outdated after a move, and must keep working. To tell it from a changed one, each node reports a checksum
of the setting in its member record. A directory of the first release has none, so its first start only logs the difference.

## Empty nodes

An empty node knew only its `members`, and nobody contacted a member that was down. The control replicas now probe such members. The
creator waits 2 s for that before it creates a cluster, which every new cluster pays once. An empty node that nobody can reach cannot
know of a cluster. Only an explicit `init` command would close that case, and it would change every first start.

## Tests

The simulated network addresses processes by node id and has no connections, so it cannot express two processes with one id.
The rule is tested on real sockets, with a forwarder in the role of a name, and on real processes.
