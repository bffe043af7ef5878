# The engine's cost per message

## Problem

The event loop was the largest cost of a message, 72 of 208 us (`roofline.md`), and 60% of a loop's profile was the
execution of commands. A third of that was protobuf: parsing, `toBuilder`, `build` and serializing the nested messages of
a mailbox. Each of the 1,182 bytes written per message is paid again in the log, flush and compaction of three replicas.

## Measurements

All ran on a 32-core machine with a load average of 15 to 40.

- **Benchmark:** `ShipmentBenchmark 800`, thread CPU time, the median round of each of three runs, with the versions running
  at once. Reading the clock and the in-memory store account for 2 to 3 us.
- **Node:** one node with 6 partitions, 150,000 instances and 6,000 messages/s. The versions ran at once, in the same build
  apart from the engine and BPMN jars, and were profiled for 20 s. One run each.

| Version | Benchmark, us | Bytes written | Bytes allocated | Node: engine, us | Node: scans, us | Node: all, us |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 20.9, 19.6, 21.8 | 1,182 | 24,900 | 45.1 | 9.9 | 225 |
| A miss without an exception | not applicable | 1,182 | | 44.2 | 10.1 | 224 |
| Records without protobuf | 14.8, 14.3, 16.0 | 953 | 18,950 | | | |
| All changes | 16.3, 13.3, 15.3 | 953 | 18,400 | 36.0 | under 0.1 | 205 |

Transactions, reads and mutations per message are unchanged: 1.49, 1.83 and 2.38.

## Changes

**Records without protobuf: 27% of the time and 19% of the bytes.** Channels, groups, subscribers, subscriptions and messages
are plain classes that one reader decodes in one pass. Keys are relative to the record's first key, a subscription omits the
correlation key that its record's key holds, and a variable that an expression uses is stored by index. A message to an idle
instance writes 521 bytes instead of 709, and a live shipment takes 1,490 instead of 1,710. The price is that the sorted
list of a process's variable names is now part of the disk format, as its element indexes already were. New fields go in
the embedded `ChannelAttributes` and `InstanceAttributes`, which take one byte while they are empty.

**No scan for leases that have ended: 10 us per message on the node.** A completion deleted its lease, but the slot's due time
stayed, so 30 s later a seek found nothing. Only the node's profile showed this, because the benchmark's scans are not
timed. A slot now remembers up to 8 entry keys. Seeks per message fell from 0.19 to 0.07 in the benchmark. There was at most
one such seek per slot in 30 s, about 550 a second, so the gain at 30,000 messages/s should be about 2 us.

**Flat JSON without a parser: 1.5 us on the node**, from 3.2 to 1.7 over gateway and engine. The benchmark cannot resolve it.
A scanner accepts objects of ASCII scalars and leaves the rest to Jackson. A seeded test compares both on mutated documents.

**One seek per slot in a new term.** Six indexes and each pass of lease offers made a seek per slot. The indexes are now
adjacent, with the usually empty ones first, so the first key of the whole range proves most of them empty and gives the
first due time. `StorageCostTest` counts 16,387 seeks for 16,384 nearly empty slots; the old code needs at least 7 per slot,
counted on paper. A slot with a lease costs one more at once, and its request records follow at 8 slots per tick.
The CPU time after a real failover was not measured again. The probe crosses the same tombstones as the old scans did.

## Bursts

`bench --case` on one node with one event loop, beside 1,500 ordinary messages/s. Single runs; the checker found no violation.

| Case | Rate | Ordinary publish p99, ms |
| --- | --- | --- |
| No burst | | 13 to 26 |
| 200,000 timers, before | 17,000/s | 285 |
| 200,000 timers | 27,000/s | 74 |
| 1 million timers | 17,800/s | 89 |
| 200,000 jobs | 29,600/s | 107 |
| 1 million jobs | 29,100/s | 98 |
| 100,000 buffered messages, before (three nodes) | 900/s | |
| 200,000 buffered messages | 18,200/s | 13 |
| Hot key, 20,000 messages (two loops, beside 12,000/s) | 3,000/s as offered | 30, against 25 without |
| Hot key, 100,000 messages (the same) | 3,000/s as offered | 72 |

The last row's rise was not explained; other tests ran on the machine at that time. `ScaleTest` has the same operations and
bytes per item at 10,000 and 100,000 items, within 7%.

**Timers.** One scan of 128 slots submitted up to 1,024 tasks, and the host runs tasks and requests in arrival order.
`TaskQueue` now submits 16 at a time. A job type's limit fell from 128 to 32 tasks, which was not measured alone.

**Buffered messages.** A transaction delivers about 28 messages, and its continuation waited for the apply, a tick and a scan.
Each page was also a separate miss that repeated the transaction. The continuation is now submitted at once, its durable task
remains for a failover, and a miss loads the next 8 pages. The two were measured only together. A signal's fan-out stays
paced by ticks, because it loads other partitions.

## Wrong guesses

**The repeated transaction was cheap.** A publish missed its mailbox within its first microsecond, and the guess was that
unwinding the stack cost several more. Returning early through `Transaction.tryLoad` saved 0.9 us, which is within the noise.

**A consumed message cannot drop its variables.** Any other process, also one deployed later, may still match it until its TTL
ends. Its 200 bytes are now the largest part of a mailbox.

## What remains

The engine takes more than twice as long on a node as in the benchmark, probably because its caches are cold after each
wake-up. That profile is flat: no engine method has more than 6%, and the largest is protobuf parsing of slot commands and
element details. Not tried:

- A job that fetches cold variables misses near the end of its transaction and repeats it, in 13% of the messages.
- Outbox and lease entries are a quarter of the mutations, and nearly all are deleted within a second.

## The regression after 0.1.0

Held effects, work budgets and clocks came after the release, and a message had been measured at 247 us against 207. On three VMs of 4 cores at scale 1,
one run each, I found only 670% of a core against 656%, of which the partition loops had 223% against 188%. The newer build refused 4% of that load. In
their profiles, command execution took 42 us against 38, and the actions after a transaction 4.7 against 2.7. No rule stood out: the additions were
maps, streams and lambdas in each step.

**Every capturing lambda was allocated through JNI.** `PerMethodTrapLimit=0` disables C2's intrinsics that may trap, `Unsafe.allocateInstance` among
them: 6 us per message in the partition loops, against 4.6 in the release. Without the trap options the benchmark took 29 us instead of 40, in one run.
Turning off branch profiles instead (`-XX:-C1ProfileBranches`) lost: after a kill, C2 used 31% of a core against 9%. All figures below were taken
with `PerMethodTrapLimit=1`. The nodes have since returned to 0, at which lambdas cost more; with that limit, arrays and spill maps together took the benchmark from 48-51 us
to 31-36, in one run on a busy machine.

`ShipmentBenchmark 800` with a limit of 1, the versions running at once on a machine with a load average of about 35. The mean of the last three rounds
of each of three runs:

| Version | us | Bytes allocated |
| --- | --- | --- |
| 0.1.0 | 24.6, 24.3, 18.3 | 18,900 |
| With held effects and the other rules | 31.5, 33.4, 25.5 | 22,800 |
| With start locks, timer reuse and page runs too | 33.1, 30.2, 26.9 | 23,000 |
| Arrays for variables and agendas, no streams in mappings | 28.3, 27.1, 21.6 | 21,500 |
| Spill maps keyed by number, with shared layouts | 29.4, 26.0, 21.9 | 19,300 |

The arrays removed about half of the regression, and the engine remains 15% above the release. The spill maps saved allocation and no measurable time.
What remains is flat: no method of the engine differs from the release by more than 2% of the total.

On three nodes of 4 cores, alternating, with and without the arrays, the spill maps, the wider direct FEEL subset and the last changes of
`record-writes.md`. The first run with them waited 92 CPU-seconds for its host, and the others at most 4:

| Workload | Without, us | With, us |
| --- | --- | --- |
| `shipment`, scale 1 | 186, 193, 213 | 204, 174, 173 |
| The same through the feed | 147, 139, 159 | 137, 120, 128 |
| The same through REST | 191, 194, 202 | 190, 176, 183 |
| `nested`, 0.5, TTL of 3 days | 386, 375, 396 | 316, 240, 279 |
| `rules`, 0.5 | 321, 349, 349 | 276, 248, 249 |
| `dispatch`, 0.5 | 378, 396, 428 | 428, 393, 357 |
| `relay`, 0.4 | 396, 357, 372 | 429, 359, 360 |
| `order`, 0.4 | 291, 278, 295 | 297, 280, 293 |

The last three did not change beyond the noise. In a profile of `dispatch`, the engine's commands were under a fifth of a node's time.
