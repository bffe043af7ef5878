# Index bounds on followers

## Problem

Every index is inside its slot, so a new leader did not know which slots have timers, leases, waiting jobs or outbox entries. It sought in each of its 1,024 slots per
partition, through the tombstones of all leases and outbox entries since the last full compaction, and then again for the due tasks of each slot that had a lease.
At 20 million instances that took 0.3 to 0.8 cores of each survivor for 2 s, when they have least to spare. A delay of 300 ms hid part of it, and
delayed the repetition of lost job pushes and slot commands by as much.

## Options

| Option | Verdict |
| --- | --- |
| A second index per partition, by kind | Doubles the writes of leases and outbox entries, and its scans meet the same tombstones |
| The leader stores a bitmap of slots per kind | One more put in most entries, because 4,400 leases a second each change a bit |
| The leader stores a summary each second, and followers mark later puts | A stored format, and all slots are marked after a restart |
| Followers cache the first records of each index and serve scans | Outbox values can have megabytes. Refilling costs each follower the leader's scans |
| Followers count the entries of each index | Wrong after an overwrite or a blind deletion |
| **Followers keep the keys of each index while there are at most 8, and otherwise a lower bound** | Chosen. Nothing is stored, and the engine's scans stay as they are |

Leases, outbox entries and the backlog usually have no key or one per slot, so their sets are exact. Due tasks and request records have hundreds, and need only the
bound. Deleting the key of a bound leaves it correct but low. The slots for which that happens often are those that a leader scans often anyway, so 80 seeks a second per loop refresh them. That [fell behind the expiry](failover-with-expiry.md).

A store's first pass takes about two seeks per slot, and runs during the warm-up. A leader that is elected before it has ended continues it at full speed.

## Results

`StorageCostTest` counts the seeks of a new term on 16,384 slots with one instance: 2 instead of 16,386. On three VMs with 10 million instances and 2,000 workers, the
background pool of a survivor used 0.05 to 0.14 cores for 0.6 s after a kill, before any message had expired. With expiry it used 0.2 to 0.5 cores for 0.8 to 1.2 s. The stall itself could not be
compared on those VMs, whose load without a fault already caused waits of 300 ms. The delay of 300 ms is removed.
