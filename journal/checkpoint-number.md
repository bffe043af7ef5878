# The checkpoint number

## Problem

A backup must restore one consistent state of many logs, without a pause. A copy of each partition at its own moment loses
a message that one has handed over and the other has not yet stored, or a slot between its release and its acquisition.
An event stream needs the same thing in another form: a position that only grows within a slot, across terms and moves.

## Options

| Option | Result |
| --- | --- |
| Pause all partitions, and drain the commands between them | Rejected: the slowest partition would stall every client |
| A marker through every channel (Chandy-Lamport) | Rejected: it needs ordered, reliable channels. Ours lose, repeat and reorder, and their ends move |
| A cut by partition time | Rejected: clocks may differ by a second, so an effect can precede its cause |
| A number per backup | Enough for backups, but events and a standby need cuts all the time |
| **One Lamport clock that only the control leader increments** | Chosen. Cut n is every log up to its last entry with a number of at most n |

## Rules

1. The control leader commits the next number with its first entry, and then every 5 s.
2. A partition or a gateway takes the maximum of each envelope and each version of the metadata before it acts on them.
3. Every entry stores the number as of its proposal. A new number causes an entry, so an idle partition also closes its cuts.

The gateway is a channel like the others: a poll with an idempotency key leases jobs in some partitions and stores them in another.
A client that uses two gateways is not covered. Its later write can be in a cut without its earlier one, while the second gateway lacks the number. [Announced cuts](ordered-cuts.md) close that for backups and the archive.

The design had a field in each of four batch types. One pair of fields in `Envelope` needs one merge per receiver, and a new
message type cannot forget it there. The feature level has the same needs, so `CausalContext` holds both.

A partition reports its number, and the control leader continues from the highest. That matters only after the control group was
restored from an older copy. Without it, no cut would close for as long as the copy was old.

## Cost

Counted in the simulator, with the number and with its raise and its envelope fields removed:

| Measure | Without | With |
| --- | --- | --- |
| Entries of an idle cluster with 8 partitions, in 10 minutes | 1,080 | 1,080 |
| Bytes between nodes per message, 48 nodes (`LoadTrafficTest`) | 1,412 | 1,429 |
| Raft envelopes per message, the same run | 4.79 | 4.81 |

An idle cluster already wrote one entry per group every 5 s, for the purge watermark. A timer of its own could double the control
group's entries and every node's writes of its metadata file, so the number rises in the entry that ends a round of the watermark.
A partition's entry for the number also commits its time, and replaces the idle entry. The numbers in these runs took one byte; after a year they take four.
CPU time was not measured on real processes: the work is two comparisons per envelope.

## Tests

`CheckpointCutInvariant` checks slots, deployments and retired partitions in every cut of every simulation. It records each store's header
and slot directory at the entry where the number rises. `CausalOrderInvariant` finds clients' unique markers in the committed
entries, and reads no envelope. A first idea was to follow each envelope with a second clock in the simulator, but that would only have repeated the rule.

Each removal passed the one random seed that ran with it: the channels cover for each other, and the metadata reaches all nodes within milliseconds.
The scripted tests therefore let one node alone receive metadata.

| Patch | Violation in `CheckpointTest` |
| --- | --- |
| `checkpoint-in-slot-commands` | A cut has the cause of each effect |
| `checkpoint-in-responses`, `checkpoint-in-requests` | The same |
| `checkpoint-in-chunks` | A cut has the release of each acquired slot |
| `checkpoint-in-acknowledgements` | A cut has the acknowledged chunks of each released slot. A restore from released copies would not need this one |
| `checkpoint-in-metadata` | A cut has the order of each installed deployment |

## Left for backups

- A partition can retire before it has committed a higher number. The cuts from its last number until its retirement then never close,
  and the simulator skips them. An archive needs the partition's end as an explicit fact.
- A log that has lost entries, after `confirm-disk --accept-data-loss`, belongs to no consistent cut until it has applied the slot map.
- `checkpoint_time_millis` is one node's clock, and can go back.
