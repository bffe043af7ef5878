# Writing fewer records

## Problem

A node wrote 2.3 KB per 150-byte message, and only `shipment` had been timed. Values are now compressed below the engine, so constant bytes cost
little, but every mutation is paid on three replicas. Five further models (`docs/benchmarking.md`) showed which mutations were avoidable.

## Changes

Counts are per message, from `ShipmentBenchmark 800 WORKLOAD`; they repeat to 1%.

| Change | Load | Before | After |
| --- | --- | --- | --- |
| A restarted timer reuses its entry | `dispatch` | 4.20 puts, 2.17 deletes | 3.23, 1.20 |
| Further blocks of job keys | `dispatch`, once 37% of the jobs are beyond an instance's 63rd | 3.93 puts, 1.89 deletes | 3.24, 1.20 |
| No record for a called process or loop that ends in its transaction | `nested` | 4.21 reads, 3.65 deletes | 3.21, 0.65 |
| A replaced payload stays inline | 50 messages of 600 bytes, `VolatileVariableTest` | A cold put each, by the old rule | 1 put |
| Page runs | 2,000 messages per TTL on one key, `PageRunTest` | 1.5 deletes and 0.25 tasks, on paper | Under 0.01 each |
| Aligned cleanup tasks | 65 cleanups of one slot, 1 s apart | A seek each, on paper | Under 10 seeks in all |
| 12 inline completion records instead of 4 | | | Not measured alone |

The timer and the completion records together, `dispatch` at 15,000 messages/s on three VMs of 4 cores, alternating, in percent of a core:

| | Before | After |
| --- | --- | --- |
| State writer, flush and compaction | 154, 141, 147 | 129, 108, 118 |
| Whole nodes | 828, 806, 803 | 800, 785, 796 |

The VMs were nearly saturated, and their loops are paced by utilization, so they spent a part of the saving on smaller batches.

**`shipment` did not gain**: 1.87 puts and 0.50 deletes, against 1.89 and 0.51. Three quarters of its puts are the mailbox, whose variables change with each
message. Its benchmark has too few messages per depot and slot for runs or aligned tasks to show.

## Timers

An entry that is left behind costs a task, a cold read and a put when it is due, which is more than the delete and put that it saved. With a 10-minute
timer and a message every 5 minutes, always keeping it would lose. It is therefore kept only while it covers half of the wait, and only after the
same event was cancelled before, which detects a loop without the graph.

After an outage, one scan can return the retained entry and a later timer of the same instance, with the reusing timer due between them. The instance
therefore remembers that timer until it fires, and any later entry fires it first.

## Page runs: two versions that lost

Dedup records are prefixed with their run, so a run expires with two range deletions, and a publish looks its id up in each run. With 40 pages per TTL:

| When a run starts | Dedup reads | Dedup puts |
| --- | --- | --- |
| No runs | 0.075 | 0.027 |
| When the summaries are full, and directly after a run of 24 pages | 0.101 | 0.048 |
| When the summaries are full, which then interrupt it | 0.216 | 0.027 |
| **After 64 indexed pages, or a run of that length** | 0.076 | 0.027 |

The first left the summaries unused. The second made tiny runs that filled all three positions. A range deletion costs about 100 deletes, so only a key
that has proved busy should pay for lookups in runs.

With a hot key at 75 messages/s and a TTL of 5 minutes, three real nodes ran for 13 minutes, beyond the expiry of the first run. The checker verified all
1,220,583 messages.

## Not done

- **Deltas instead of the instance's bytes.** A follower would have to read the old value, or each read would merge several. Separate records for
  instance and channel would add a put to every message. A job's completion still rewrites the unchanged channel.
- **Aligning the deletion of idempotency keys** made a key hold for up to 2 minutes beyond its documented retention, and `RequestTest` failed. Each key
  still costs a seek when it expires, so a bulk creation probably returns as load an hour later. A record that holds its own expiry would permit the alignment.
- **A lease** is still a put and a delete. The write buffer could drop both if a mutation said that its key is new.
- **`relay` is the costliest in records**: 12 mutations and 6 transactions, because each job closes and reopens a subscription in another slot.
  The outbox entries that make this safe are 5 of them.
