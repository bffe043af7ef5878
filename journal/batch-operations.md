# Batch operations

**Problem.** One operation must reach each of up to 200 million instances exactly once, without the search index and without a list of keys, while leaders fail, slots move and the cluster may be restored.

## Where a batch lives

| Option | Why not |
| --- | --- |
| A client or gateway lists keys and sends one request each | It dies with that process, and needs a list of all instances that does not exist |
| The control group stores the batch, and the partition's header a cursor, as for snapshots | A header does not move with a slot, so a resize repeats items. That is harmless for a snapshot and wrong for a modification. The backup's manifest and the standby would need the batch too |
| An outbox entry for each of the 16,384 slots | Four transactions and three commits per slot even if it is empty, and again for each pause and resumption |
| **A record in slot 0, a cursor in each slot that has items, and rounds of volatile orders between partitions** | Chosen. Failover, moves, backups and the standby carry it with no code of their own, and the control leader plays no part |

An item's change, its record and its slot's cursor are one transaction. A slot without items writes nothing.

## Which instances are items

"Cancel all, then start them again" must not cancel the new ones, and a resolved incident that is raised again must not be resolved for ever.
A start time would compare the clocks of two partitions, which differ by up to 500 ms. Instead the gateway asks each partition for its next key before it creates the batch, and only lower keys are items.

## Deleting the cursors

A cursor must outlive every delayed order, or that order would begin its slot again.

| Fence | Why not |
| --- | --- |
| An expiry time in the order | Fencing uses no clock anywhere else, and a suspended batch can outlast any retention |
| A permanent record per slot with the lowest live batch key | It never goes away, and every slot needs it |
| **A token that a worker renews with each order that it obeys, and drops when it acquires a slot** | Chosen. An order with the token was made after everything that this worker or the slot's former owner did |

The coordinator counts a slot as done only by a report of its current round. Otherwise an old leader's "done" could arrive after the new leader has applied one more item, which began to match meanwhile.
That saves a "finished" record in every slot.

## Finding the instances

The walk reads the key records, which every root and called process has, and then each instance by a point read. A scan of the mailboxes would be sequential, but a called instance has no position in it,
and the batch would depend on the layout of the hottest record. A resolution scans the incident records instead, so it does not depend on the population.
