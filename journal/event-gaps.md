# A gap skips only what is gone

## Problem

An `EXPIRED` gap ended at the newest checkpoint, and [skipped](bugs/expired-gap-skips-retained-events.md) up to 4 GiB of stored events. The reason was real: some slots may have been
read beyond the oldest retained event, through snapshots that the index had ignored. It would drop their repeats by their ids, and then delete those running instances.

## Options

| Option | Outcome |
| --- | --- |
| A second checkpoint in the gap, from which snapshots count | Every consumer must store it, and the index needs a new format |
| The reader holds back `snapshot_checkpoint` | The next stream, on a node with older metadata, does not know that it must |
| Each snapshot rewrites the checkpoint of every open row | A write per row for another consumer's gap, and a restore would discard those rows |
| **The index forgets its ids at each gap, and applies all later events again** | Chosen. Every event but `Tokens` has its entity's whole state, and a start or a snapshot resets the tokens |

An expiry still requests new snapshots, for consumers that drop repeated ids. A stream never repeats a slot's pages, so one that would ends after its gap.

Turning the history on again deletes nothing. The stream drops the pages after that checkpoint until it has sent all up to it, and opens its gap there.

## Windows

I first meant to change only the gap's checkpoint. But a backlog was read slot by slot, so at the size limit a consumer had to read five segments before the sixth was written.
Any slower one would have expired again and again, and never reached the highest slots.

| Option | Outcome |
| --- | --- |
| Go to the newest checkpoint at the second expiry | It skips retained events again |
| Windows whose width follows the time of a pass | Checkpoints skip numbers, and a width that an idle period has doubled is unbounded in a busy one |
| A quota of bytes per slot and pass | 16,384 quotas ahead of the cursor, which is all of a small backlog |
| **Windows of two checkpoints, and each scan names its slot's next page** | Chosen. A slot is read only in windows in which it has events, and idle periods cost nothing |

Each partition has its own window, so one without a leader delays no other. The price is that one with few events gets ahead, and a restart repeats those.
During a backlog the stream sends cursors without a time.

A new export to a file read 60 s of backlog, about 360,000 events of 20,000 instances on 4 partitions, in 5.0, 5.6 and 5.2 s on 0.4.0, and 5% more events in 5.8, 5.4 and 5.6 s
with windows and syncs. Both include its start, on three cores of a busy machine, and the runs did not alternate.

Windows alone changed nothing for a backlog of 140,000 events: 65,700 of 65,700 were still repeated. The reader's queue of 2 MiB of pages holds about that many, and a cursor
followed only a whole batch. A batch is now sorted by checkpoint, and each of its responses has a cursor.
