# Slots

## Problem

The partition count must change under load, and running instances must move with their subscriptions.
Keys that clients hold must stay valid. A message should cost one commit on one partition.

## Options

| Option | Even after a resize | Keys survive | Why not |
| --- | --- | --- | --- |
| Partition id in the key, messages by hash modulo the first count | no: old partitions keep all messages | yes | The added partitions take no message load |
| Split and merge Raft groups by key range | only when the count doubles | yes | Shrinking needs a merge of two logs, a second hard protocol |
| A directory entry per instance | yes | yes | One more cold read per message, and 200 million entries to keep consistent |
| A fixed number of slots, assigned to partitions | within one slot | yes | Chosen |

16,384 slots give 256 per partition at 64 partitions and 8 at 2,048. A slot of the largest population
holds 12,000 instances, an estimated 10 MB. 14 bits leave 49 for the counter of a positive 64-bit key.

An instance is created in the slot of its main correlation key. Publishing, correlating, advancing and
subscribing again are then one transaction. Other keys use commands between slots
(`cross-slot-messages.md`).

## Indexes per slot or per partition

Timers, job backlog, leases and the outbox need ordered indexes.

- **Per partition.** A new leader needs one seek per index. But a handoff must derive index entries from
  the staged records, the scanners must not discard entries of staged slots as stale, and every cursor
  must be rewound on acquisition. The handoff would have to know every record type.
- **Per slot.** A slot is one key range and the handoff copies bytes. A new leader needs one seek per slot
  and index, about 1,000 per index at 16 partitions. They run in the background while requests are served.

Per slot won, because acquiring a slot and starting a term become the same code, which every failover
test then exercises.

## Details

- A move's epoch is one cluster-wide counter, not the slot's epoch plus one. A move can then cover slots
  with different histories, and one comparison decides whether a chunk or an order is stale. It is as
  safe: a slot is in one move at a time, so its epochs still strictly increase.
- The slot of a correlation key is the top 14 bits of its CRC-32C times an odd 64-bit constant.
- The answer "this slot moved" is an effect, held until the release commits. Sent earlier, a gateway
  could cache an owner at an epoch that a new leader then aborts, and no later update would outrank it.
