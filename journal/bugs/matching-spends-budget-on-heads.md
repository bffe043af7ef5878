# Instances of several processes never took the buffered messages of their shared key

**Found by** an independent test of the first 0.5.0 build. 0.4.0 passes.

**Symptom.** 14 processes each waited for 6 names of one key with buffered messages. All creations timed out, no instance advanced, and the node spun on one core, also after a restart.

**Cause.** From feature level 5, a matching reads the next message of every undrained process in every inline channel. From about 47 reads, the budget allowed no delivery. The matching continued in another transaction, which repeated the same reads.

**Fix.** Two rules, because a matching can be refused before or after it has found a message.

- Those reads no longer count against the deliveries before a transaction's first step. The budget still ends their searches, and the inline channels and one page of processes limit their number.
- A continued matching always starts one delivery that it has found, whatever it has read.

| Option, none measured | Outcome |
| --- | --- |
| Read only the heads of called instances | The groups' records do not say which have one, so that needs a stored field |
| Only the second rule | Paged groups check the budget before they search, and the one group that passes may yield to another |
| Let every transaction start one delivery | A publication of megabytes would also copy them to the outbox |

**Cost.** Such a transaction does those reads and a full budget of deliveries. No other changes.

**Test.** `SharedKeyProgressTest`.

**Open.** A later test put 200 processes with 30 names on one key. They all advance, in order, but took minutes with a small heap and only C1, and about 40 s with the defaults; 0.4.0 needs about 20 s. Each command reads the heads of all processes. Nothing was built. It has no expected failure: the count of reads per delivery does not show it, with 612 per instance for 200 processes and 728 for 10.
