# Events in the engine, and their way to a consumer

## Problem

[The contract](event-stream.md) was written against a model of the cluster. The real one has to record events at almost no cost per message, serve them from 16,384 slots
that fail over and move, delete them, and describe instances of up to a million elements without stopping them. 48 idle nodes must pay nothing for it.

## Recording

Six calls in the interpreter cover all elements: one after each of the places that create one, and one where each ends. At `instances` they add and subtract in a list of
two or three deltas, and nothing is built unless something remains.

| Case | Rule |
| --- | --- |
| A rerun after a miss or a failed step | The recorder belongs to one run, so nothing is truncated. Only a reverted input mapping removes its event |
| A creation sets the business id after the instance exists | An `Instance` event is described when the page is written |
| A scope is terminated in constant time | Its descendants count, and have their events, when they are removed |
| The end of an incident or user task carries its whole state | It reads the listed record, or the instance's held copy. That read is charged to the budget |
| Events must not cause an incident | Their bytes end a transaction earlier, but do not count toward the limit of a cycle |

I first gave pages the kind `1C`, which another change took on the same day. Nothing failed but six tests of message order, because the test cluster filtered that kind out of its store.
A test now requires distinct codes.

## Snapshots of large instances

`Tokens` has deltas, so a snapshot must count each element exactly once, while other transactions add and remove elements.

| Option | Outcome |
| --- | --- |
| Store counts per element id in each process | Every move pays, and instances from before the upgrade still need a walk |
| Hold the instance's inputs during the walk | A million elements would stall their instance for seconds, and the barrier would get another reason to wait |
| Compare keys with the walk's position | Jobs take their keys from older blocks, and an ended scope moves to the front of its siblings |
| **Mark the counted elements with a new key** | Chosen. Only a walk of several transactions leaves marks, so other instances never parse them |

A new element takes its mark from its parent, not from its instance. Otherwise one in a called process that the walk has not reached would be counted before that process's reset.
The price: a consumer that sums tokens cannot ignore snapshots.

## Reading

| Option | Outcome |
| --- | --- |
| Scan the store for each poll | 16,384 seeks, several times a second |
| An index kind, whose bounds every replica tracks | It knows where pages begin, not where new ones are, and taxes followers for each page |
| A request through the gateway's router | It would count as load in the credits and the overload detector, and delay a shutdown |
| Sessions in the leader, with a position per slot | 128 KiB per reader and partition, and a second copy of the reader's state |
| **A buffer in the leader, and scans that the reader asks for** | Chosen |

The reader has one position per slot and drops every page at or before it. Each source sends a slot's pages without a hole from no later than that position, so an old and a new leader can even interleave.
A slot is scanned once, and is then live until the term ends, the buffer overflows or a marker in the buffer says that it has moved. An answer is an effect, so the buffer can hold uncommitted pages.

The contract had asked for a cursor every second. That would have cost a quorum round per partition and second. A leader now holds a query until it has pages or a new checkpoint,
for which it commits an entry anyway: two messages per partition in 5 s, on an idle cluster.

A long backlog is read slot by slot, so the cursor advances only at its end, and a consumer that dies before then reads all of it again. [Windows of checkpoints](event-gaps.md#windows) have since fixed that.

## No record per slot

The plan stored the deleted checkpoint and the snapshot's progress in each slot. That is 16,384 writes per deletion on any cluster, and as many reads per failover.
Both are in the partition's header instead. A move takes the maximum of the first and the minimum of the second, so during a resize some instances get two snapshots.

The control leader deletes in segments of a sixth of either limit, because each deletion visits every slot. A slot with under 32 pages gets point deletions: thousands of range tombstones in
one write buffer slow its reads. Sizes come from the leaders' reports, and lack up to a second per failover. Pages that an interrupted pass leaves go with the next one.

## Gaps

- A new consumer starts at the oldest retained event, so that a new index gets the instances that ended in the last hour.
- I had planned the same after an expiry. But some slots may have been read further, through an older snapshot that the index had ignored, and the repair would then delete their running instances.
  That gap ended at the newest checkpoint, [until the index learned to apply events again](event-gaps.md).
- Snapshots at first ran at their own pace, up to 6,400 instances a second per partition, while an index loads 5,000. On reading the numbers again, I saw that 30 million of them exceed the size limit:
  the consumer would expire, ask for new snapshots, and keep the engines busy for ever. They now pause while the consumer of the last gap has half of the limit unread. If that one dies on an idle cluster, others wait until it is deleted.
  On 48 nodes the pause ended with the expiry of an index that could not keep up, and 200 million snapshots were written for nobody. They now stay paused until some consumer keeps up.
- Opening a gap retains events but does not move the acknowledged cursor, or a consumer that died before writing the gap would never learn of it.
- An upgrade, a restore and turning the history on are one case, `restart_checkpoint`. A level of `off` per process was dropped: nothing would tell the index that it lacks those instances.

## An ended instance's key

The index lags, so a client that had just completed the last job would have got 404, or `ACTIVE`. The gateway asks the engine first, and the index only after `NOT_FOUND`. On a miss, the index's reader queries
that slot's partition at once and the writer ends its batch. A key that never existed took 66 ms. Waiting for `completeUntil` instead would have taken up to 5 s, and compared two nodes' clocks.

This breaks programs that take 404 for the end, among them our own audit. Camunda's clients expect the state, and support could not tell an ended instance from a wrong key.

## Searches on PostgreSQL

The plan had the export process serve HTTP, so that no node loads a driver. That needs its own TLS, tokens and address, and is one more process whose failure stops searches.
A node with `search-database` connects itself, on the two threads that would read SQLite.

## Tests

`EventRecordingTest` compares the state that a plain consumer derives with the engine's query, on random models with budgets of 1, 7 and 1,500 steps, and with commands in the middle of snapshots.
`EventSimulationTest` compares what restarting consumers got with the pages in committed entries. Of five rule removals (`events-*`), twelve random seeds detected three. An answer before the commit and
an unmerged header passed them all, and each got a scripted test.

## A job's worker

The engine leases a job to a gateway, which chooses the worker, and a result has only the job's key.

| Option | Outcome |
| --- | --- |
| The name in the subscription | Workers with a name each would have a subscription each, of which a node allows 2,000 |
| The delivering gateway adds it to the result | Behind a load balancer, most results pass another gateway |
| The gateway reports it beside the delivery | The first choice. A result through another gateway overtook it, or a kill lost it: in a run with three kills and a resize, 4 of 76,383 completed jobs had no name |
| The lease has the name if the subscription has only one | Free for the Java client's default, but the Node.js SDK names each worker, so it would be a second path |
| **Deliver only after the name has committed** | Chosen. Exact, for one more commit in each job's latency from the level `elements` on. The job is returned if its lease ends first |

## Not done

- The audit does not read events. `ExportTest` compares with its own client's record instead.
- A job whose error is caught by a scope that takes several transactions to remove has `CANCELED` after `ERROR_THROWN`.
- The consistent searches of incidents and user tasks still count only their page.
