# The heap of a node's replicas

## Problem

A returning node with 64 replicas [ran out of heap](bugs/returning-node-exhausts-its-heap.md). Every bound was per replica, and a node may have 256:

| What | Per replica | At 256 replicas | Now |
| --- | --- | --- | --- |
| A follower's unapplied entries | 32 MiB | 8 GiB | Its share, and 48 MiB for all beyond their shares |
| Appends in flight to a slow disk | 4 MiB | 1 GiB | Dropped once that excess is 96 MiB |
| Snapshot chunks that wait for the disk | 8 MiB, or 4 MiB without a permit | 1 GiB | Counted with the entries |
| Applied entries, while a peer lags | 1 MiB | 256 MiB | Half of the share |
| The read of unapplied entries after a restart | 4 MiB | 1 GiB | The share, and at least one entry |
| A small store that is being sent | 4 MiB | 1 GiB | The share, and one read of 1 MiB |

The share is 48 MiB divided by the number of replicas. These figures are computed, not measured.

## Options

| Option | Verdict |
| --- | --- |
| Only a fixed share | At 256 replicas, the one busy partition would pause its leader at 192 KiB, until the next heartbeat |
| One limit on the sum | A few replicas that install a snapshot would stop all others, also the control group |
| Evicting unapplied entries, as a damaged replica does | They are read again, 4 MiB per replica, and the backlog moves to the disk |
| Only pausing the leaders | Their windows are already in flight: 1 GiB |
| **A share, a pause, and then a drop** | Chosen. A drop is a lost message, so Raft needs no new rule. Below its share a replica writes no shared counter |

Entries that are synced and uncommitted do not count: only further entries can commit them, so they could keep the limit reached for ever. The leaders' own limits bound them.
