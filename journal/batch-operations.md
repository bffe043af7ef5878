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

A probe looks for the next slot that has records. With a fixed 256 slots per probe, a batch that was suspended again and again never ended in one simulator seed, because a slot without items keeps no progress.
A probe now covers 128 to 2,048 slots.

## Pacing

`BatchPacer` gives all batches of a partition a number of transactions per tick. A fixed rate would be wrong for every machine but one, so the number follows the delay of the node's requests.

Each row is one run of `bin/measure-batches`: about 1 million items, three nodes of 4 cores on one machine, 16 partitions, and 15,000 messages a second on another population.

| Pacer | Other population | Migrate/s | Modify/s | Resolve/s | Cancel/s | Dry run/s | p99 of publications per 10 s window, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First, which backed off later | 5 million | 23,100 | 27,200 | 32,100 | 14,800 | 29,200 | Not recorded: the run timed out |
| First | 1.5 million | 23,400 | 21,400 | 22,800 | 15,500 | 75,600 | 144 to 1,326; 84 to 407 before the first batch |
| Present: backs off at 30 ms | 0.5 million | 9,300 | 8,300 | Outlasted the run | Not reached | Not run | 75 to 1,086; 27 to 198 before the first batch |

No run had a disk of its own. The first two ran side by side on one 32-core AMD EPYC. The third had 16 cores of a machine that was running test suites: a bare `fdatasync` beside it had a p99 of 62 ms and a maximum of 203 ms, and it saw two elections.
The two runs with a report had no refusal, and no violation in 546,000 and 845,000 verified messages.

After [the index's writes had fallen](history-store.md#catching-up), one run on an otherwise idle machine tried two thresholds, on 1 million of 5 million instances. A second cluster used the other 16 vCPUs, with its data in memory, and shared two with the generator.

| Backs off at | Batch | Items/s | p99 of publications per window, ms | The index lagged by up to |
| --- | --- | --- | --- | --- |
| No batch | | | 53, 44, 60, 57, 39, 49 | |
| **30 ms** | Migration | 12,100 | 107, 119, 136, 658, 111, 103, 115, 99, 86 | 22 s |
| 50 ms | Migration | 25,300 | 262, 153, 129, 112 | 35 s |
| 50 ms | Modification | 19,900 | 157, 274, 134, 216, 97 | 66 s |

I had expected 50 ms to fit a p99 of 100. It doubles the rate, but p99 is about three times the threshold, because the pacer lets 5% of the ticks be late and a request also waits in its gateway. So 30 ms stays.

**Open.** A threshold of about 25 ms might meet both halves of the target, with little to spare; it was not tried. Nothing separates the index's share of that p99 from the batch's: its thread took 0.9 cores.
The window of 658 ms is unexplained. Windows of 465 to 681 ms also occurred without a batch, and with the history off.

## Check on real processes

Seventeen batches, one after the other, each moved the token of 10,000 instances back over a task that increments a variable. Meanwhile two partition leaders and two control leaders were killed,
and the cluster was resized from 3 to 6 to 2 partitions. Every batch reported 10,000 items, and every variable ended at 17. This was one run by hand; `RepairSimulationTest` makes the same check in every build.
