# The event stream and its consumers

## Problem

Searches, warehouses and Kafka topics all need the same changes: in order per instance, across failovers and slot moves, without ever
delaying a commit. `events.proto` is the contract. This entry gives its reasons, and what the engine, the gateway and control must add.
[The store](history-store.md) and [the searches](history-searches.md) have their own entries. So far only a model of the cluster
(`FakeCluster`, `RandomEngine`) has produced events, so the contract is untested against the real engine.

## Running instances by element

This must work at the lowest level, and every message moves a token.

| Option | Index CPU per message, prototype | Outcome |
| --- | --- | --- |
| An event and a row per element instance | 27 to 36 us, and 100 to 120 us in the real module | It is the level `elements`, and far beyond the budget of 15 us |
| One row per token, moved by each message | 25 to 30 us | Twice the budget |
| Counters in each partition, without rows | Not built | They count, but cannot list "which ones wait at customs" |
| An index by element inside each slot | Not built | A put and a delete on three replicas per move, and a page merges 16,384 ranges |
| **The net change of a transaction, by element id** | 7 to 8 us | Chosen |

A shipment's token leaves `tracking-received` and returns to it in the same transaction, so nine messages in ten cause no event.
The rest start a job, which usually ends within the same batch of the consumer and then writes no row.
A model in which every message leads to another element pays the second row's price.

`Tokens` has deltas, because the engine does not load all elements of a large instance and cannot know the totals. Deltas are not idempotent.
The index therefore stores the last id of each slot with its rows. A last id per instance would have needed a write for every event,
and would have let a repeat recreate an instance that retention had deleted.

## Gaps

The first design answered a gap with a scan of live state beside the stream. That needs a second protocol: a position for each scanned instance,
a way to resume after hours, and its own handling of slot moves. Instead **a snapshot is an ordinary event** that the engine writes for each running
instance. Order, ids and resumption then need nothing new. It costs one replicated write per instance, and every consumer sees it.
One mechanism serves an expired cursor, a restore, a new index, and instances from before events existed.

The index has one rule for the repair: when the snapshots are complete, an open row whose checkpoint precedes the gap has ended in the gap,
and is deleted. A restore first deletes the rows after its cut. Each affected instance gets `isHistoryCut`.

I had assumed that a snapshot is harmless for a consumer without a gap. The model test showed that it overwrote a job's update time,
so the index now ignores a snapshot of a row that follows the last gap.

## Sinks

| Sink | Cursor | After a failure |
| --- | --- | --- |
| SQLite, PostgreSQL | In the transaction | Each event is applied once. A second writer ends the first one |
| Kafka | In the cluster | Repeats, with the id in a header. A gap is a record in every partition |
| JSON Lines | In the cluster | The process ends, since a retry would continue half a line |

A compacted topic for Kafka's cursor was dropped: JSON Lines needs the cluster's copy anyway, and delivery is at least once with either.
The producer has no delivery timeout, because after one it would continue with the next batch and leave a hole.
The stream has no slot ranges yet, so one process reads everything.

On one core (`SinkBenchmark`, three warm runs): JSON Lines 276,000 to 305,000 events/s; Kafka 75,000 to 95,000 with the broker on the same core.
The full load at `elements` is at least 127,000 events/s. Latency to Kafka was not measured.

## What the other components must add

**Engine**

1. Store the level in the root instance at its start, from the process's or the cluster's setting. Changing it later would leave elements open forever.
   An instance without one gets it at its first snapshot, and emits nothing before.
2. A buffer per transaction, which a rerun or a reverted step truncates. Calls: `recordInstance(action)`, `addTokens(elementId, delta)`, `recordElement(action)`,
   `recordJob(state)`, `recordIncident(state)`, `recordUserTask(state)`, `recordVariable`, `recordOperation`. Drop deltas that sum to 0, and write no page if nothing remains.
   A multi-instance body must not count as a token beside its inner instances, which have the same id.
3. Write the page under (slot, `Transaction.getCheckpoint()`, generated key). `Event.id` is the fixed-width hex of the checkpoint, that key and the index in the page.
   `Event.checkpoint` must be positive. Terminating an element must emit `RESOLVED` for its incident and `CANCELED` for its job or user task.
4. `readEvents(slots, after, maxBytes)` of committed pages, and the live pages as effects. Never read staged handoff data.
5. `deleteEvents(upToCheckpoint)`, which stores that number per slot so that it moves with the slot. A reader behind it gets `EXPIRED`.
6. A paced task that walks each slot's instances, and stores its progress and the checkpoint at which it began in the slot. An instance's `Instance` and `Tokens`
   must be one transaction. For a very large instance that needs either stored counts or a hold on the instance; this is unsolved.
7. Keep one event under 1 MiB: truncate values at 8 KiB and omit headers over 64 KiB. Remove whitespace from values, since filters compare their text.

**Control**

1. `acknowledgeCursor(consumer, cursor)`, which keeps the maximum; a way to list and delete consumers; the deletion checkpoint from these and the limits.
2. `requestSnapshot(checkpoint)`, which keeps the maximum. The gateway calls it before it sends a gap whose checkpoint is positive.
   A cluster with instances from before this feature must send such a gap to every new consumer.
3. The id of the cluster that a restore came from, and its cut. The levels. Which node holds the embedded index.

**Gateway and node**

1. Serve `Events`, with flow control. `Resolved` is the minimum over all slots. Its time must advance at least once a second, between checkpoints too.
2. On the index's node, on a thread of its own: `new EventConsumer(name, source, () -> IndexSink.openSink(new SqliteDatabase(file), limits), timing).copyEvents()`.
   Start with a linger of 500 ms. Implement `EventSource` in the node, since it must not depend on `export`.
3. Forward searches to that node, and run `Searches` on a small bounded pool, with a timeout below a minute. Map `SearchException.Reason` to 400, 404, 504 and 503.
4. Today's search by `correlationKey` is consistent and finds instances by their subscriptions. Keep it for that filter alone: the index knows only the key that placed the instance.
5. Process definitions and their XML come from control. A user task's visible variables need its scopes, so take them from the engine.

**Command line**

1. `tierflow export` builds `GrpcEventSource` on its channels, and one of `JsonLinesSink` (on a `FileOutputStream`, since `System.out` hides failures),
   `KafkaSink.createFactory` and `IndexSink` on a `PostgresDatabase`.
2. The launcher puts all of `lib/` on a node's class path, so the jars of `export` need a directory of their own.
3. For searches on PostgreSQL without its driver in a node, the export process must serve `Searches` over HTTP, and the gateway forward to it. That server is not written.
4. Add `events.proto` to the tarball, and both modules to the table in `docs/architecture.md`.
