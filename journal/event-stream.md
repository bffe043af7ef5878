# The event stream and its consumers

## Problem

Searches, warehouses and Kafka topics all need the same changes: in order per instance, across failovers and slot moves, without ever
delaying a commit. `events.proto` is the contract. This entry gives its reasons.
[The engine's side](event-log.md), [the store](history-store.md), [the searches](history-searches.md) and [the cost](history-cost.md) have their own entries.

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
The full load at `elements` is at least 127,000 events/s. At 5,300 events/s, p99 from the transaction to a consumer of Kafka was 230 ms, of which the reader's interval is 200.

At scale 1 the export did not keep up, although it encodes on all cores and flushes once per 20 ms. It wrote 128,000 to 149,000 events a second of about 177,000, on 6 vCPUs that it shared with the generator, the broker and the consumer.
The node's thread for the stream used only 0.1 cores. In a profile of `SinkBenchmark` on two busy cores, at 110,000 events a second, JSON took about half of the export's CPU, and Kafka's producer most of the rest.
Whether the export's serial part or the six vCPUs set the limit is not known. A writer without protobuf's reflection, and several processes with a range of slots each, are untried.
