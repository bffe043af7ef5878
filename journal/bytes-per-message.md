# Bytes per message

## Problem

Three nodes with 5 million instances [wrote 12 KB to disk](tail-at-five-million.md) for a message of 150 bytes. Each byte of a mutation goes to the log, a flush and a merge on three replicas.
At that size a shipment gets a message every 196 s, so about three are within their TTL at any time. The engine's costs had been tuned at 800 s, where there is mostly one.

## Method

- **Node:** one real node with the same number of messages per TTL: 77,000 or 205,000 shipments, 900 or 2,400 messages/s, a TTL of 5 minutes. The window begins after 5.5 minutes. Its log was parsed by record kind, and each thread's
  writes and CPU time come from `/proc`. Two builds ran at once on five cores, once each.
- **Model:** a copy of `ShipmentBenchmark` with random payloads and the load generator's ids and names. It also forms log batches of 30 transactions, and a table of 4 KiB blocks every 5 s, and compresses both with LZ4, as
  feature level 5 does. It gave a log of 1,425 bytes and a flush of 1,144, and the node 1,498 and 1,153. The model omits event pages and partition headers. Its times come from a busy machine, and differences under 10% are noise.

## Where the bytes were

Per message, in the node's log:

| Record kind | Before | With the first three changes |
| --- | --- | --- |
| Mailbox | 1,269 | 588 |
| Message page | 121 | 221 |
| Outbox | 41 | 41 |
| Event page | 31 | 31 |
| Lease | 16 | 17 |
| All others | 20 | 24 |
| **Sum** | **1,498** | **922** |

A mailbox was written 1.4 times per message, and compressed too little for the leader to try. A shipment's had about 290 bytes of instance, 80 of channel, 215 for each of up to three retained messages, and often 270 for a variable that nothing reads.

**The least** is about 240 bytes, on paper: the payload, 50 for the ids, the times and a key, 15 that change in the instance, and 25 for the creation. LZ4 leaves about 190. With a log, a flush and one merge on three replicas, that is 1.7 KB.

## Options

In the model, at 196 s. A resumed shipment has 250 bytes that no expression reads, as in the load generator.

| Design | Log | Flush | Log, LZ4 | Flush, LZ4 | Reads | Mutations | us |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1,425 | 1,144 | 845 | 832 | 1.76 | 2.62 | 22 |
| Deltas of the mailbox, without short pages | 908 | 777 | 626 | 608 | 3.09 | 2.98 | 29 |
| Short pages and deltas | 633 | 518 | 434 | 402 | 3.07 | 4.06 | 28 |
| Short pages | 1,127 | 900 | 667 | 651 | 1.78 | 3.90 | 22 |
| Also idle variables moved out | 891 | 704 | 461 | 446 | 1.87 | 3.92 | |
| Also keys relative to nearby ones | 882 | 696 | 441 | 431 | 1.87 | 3.92 | |
| **Also short pages only at a low rate** | **892** | **705** | **447** | **438** | 1.87 | 3.86 | |

**Short pages.** A message of a key with a subscriber and a few messages per TTL is sealed at once, as a page of its own. Pages and their summaries already gave deduplication and purging without a read, so the change is a rule for when to seal.
The format makes that cheap: a page's key has 10 bytes instead of 48, and its summary 7 instead of 14, with a fingerprint of 16 bits. A false match costs one read, for at most about 0.5% of the publications of a key whose summaries are full.

**Idle variables.** Up to 320 bytes of unreferenced variables stayed inline for good. They now leave an instance that waits for messages from 128 bytes. A job that fetches all variables then has a cold read, which is the 0.09 in the table.
This gains only for payloads between those sizes. The generator's resumed shipments have such a payload and its new ones do not, so **about half of the benchmark's gain would have come with time anyway**. The next table leaves it out.

**Relative keys.** Each catch event has a key that is millions from its instance's, and four links repeated it. The change saves only 1% of the plain bytes, and 4% of the compressed ones, because the links become equal in all records. It allocates 900 bytes per message.

**No LZ4 for values that shrink by less than a quarter.** A mailbox without its messages shrinks by 15%, so the leader began to compress each one. The node's values gave 635 and 491 bytes in compressed batches and blocks, and 614 and 482 if they were
decompressed first. The network and the write buffers carry 10% more. The loop's gain was not measured alone.

With 330 bytes of unreferenced variables, which were cold before too. Log and flush with LZ4, and mutations:

| Load, time between messages | Before | Now | With deltas too | Mutations before | Now |
| --- | --- | --- | --- | --- | --- |
| `shipment`, 196 s | 643, 632 | 447, 437 | 396, 369 | 2.6 | 3.8 |
| `shipment`, 800 s | 534, 529 | 459, 460 | 410, 392 | 2.3 | 3.1 |
| `shipment`, 8 s | 895, 703 | 769, 612 | 620, 530 | 2.6 | 2.7 |
| `dispatch`, 196 s | 792, 716 | 574, 504 | 533, 444 | 4.8 | 6.2 |
| `relay`, 196 s | 1,062, 770 | 794, 525 | 791, 537 | 11.8 | 13.3 |

## On the node

Bytes and us per message, for one replica. At this rate padding is most of the log, and idle loops most of the CPU time, so only the differences count.

| | Log | Flushes | Merges | CPU, all threads | Of that, loops |
| --- | --- | --- | --- | --- | --- |
| Uncompressed log and tables: before | 2,611 | 1,153 | 3,274 | 340 | 229 |
| With the first three changes | 2,058 | 707 | 1,267 | 344 | 238 |
| Compressed log and tables: without these changes | 2,155 | 908 | 1,834 | 364 | 233 |
| With all four | 1,820 | 480 | 906 | 360 | 238 |

Merges are few in a window of 2 minutes, so their figures are rough. Cheaper merges and flushes pay for the further mutations. With 2,000 instances, whose keys are too busy for short pages, `dispatch` took 684 us without the changes
and 675 with them, and `relay` 908 and 907. Their logs and flushes stayed within 8%.

## What lost

**Deltas (cab84b4c, reverted by the next commit).** A mailbox of 256 bytes or more was a base record and a record with the edits since, rewritten until its repeats had cost as much as a new base. I expected this to be the design:
before compression it saves 30% beyond short pages. But what it omits is what LZ4 removes from a block anyway, so 15% of a flush and 11% of the log remain. For that, each step reads two records, which doubles the cold reads, and the engine takes
6 to 8 us more on the loop that saturates first. The live state grows by 7%, and `relay` gains nothing. The commit was only benchmarked, and has no tests.

**A page for a key's only message** saved 2% at 196 s and 5% at 800 s, where it cost one more mutation per message and a quarter more keys.

**Short pages until a key has 12 of them** was the first rule. A burst then spent its summaries on 12 messages, and `StorageCostTest` showed 1.46 mutations per message instead of 1.25. The rule now uses the mean interval of the retained messages, which costs 1.5% at 196 s.

**Deltas in the replicated entry** were not built. They would shrink only the log, and each follower would have to read the old value. **Fewer side records** were not either: the outbox and the leases are 6% of the log, and little but their tombstones reaches a table.

## Checks

`ShortPageTest` compares what clients see at levels 4 and 5, and across the upgrade. With every message of a subscribed channel sealed at once, 14 of the engine's 1,573 tests failed: 13 count records or bytes, and one looks for a feed's predecessor more than 16 pages back,
which the gateway answers with a repeat. In 20 seeds the comparison found one difference: `messages_expired_total` was lower by 1 of 109, because a consumer's budget ends after fewer messages if pages are short. That limit was documented, for "hundreds" of messages. It is dozens.

Three nodes went from 0.4.0 to this build, back, forth, to level 5 and through another restart under load. The checker verified all 202,338 messages.

## What stands in the way

A flush has 440 to 480 bytes per message, and the least is 190. Most of the rest is the mailbox's own entropy: about ten keys and times, the checksums, and the record's key. Only deltas avoid rewriting it, and they save 70 bytes.
With 650 bytes of log, 480 of flushes and 900 of merges, three replicas write about 6 KB before the index, by estimate. Merges are the largest part. They also copy the pages, which die within minutes.

Expired messages still stay until their key's next publication. Removing them on time would cost a task, a cold read and a put each.
