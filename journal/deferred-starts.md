# One message that starts 1,000 processes

## Problem

A published message was exempt from the work budget, because a message with TTL 0 exists only in its own transaction.
All its starts were therefore one transaction. With 1,000 processes that took 200 to 1,400 ms of event-loop CPU in
`MemoryCluster`, and caused elections. A signal created all its instances in one transaction too. Thirty processes and
1 MiB of variables exceeded the write limit of a transaction.

## Options

| Option | Result |
| --- | --- |
| Lower the limit to about 100 processes | Not built. Deployments of 0.1.0 above it would still stall, and large variables would still fail |
| Let matching yield, as for subscribers | Not built. The message would need a new state between live and buffered, a later message could overtake it, and each continuation would decode all 1,000 groups of the channel |
| Decide all starts at once, and defer only the instances | Chosen |

The publishing transaction consumes the message and takes the start lock for each process, which is a few map
operations each. Order, TTL and "once per process" thus follow from the same code as before. Beyond 32 starts or half
of the budget, it stores the start events in pages. A task creates their instances, and reads one page and not the channel.
The pages count as one pending start, so the answer and its retries wait by the existing rule.

Three searches per process were linear in the number of processes: the locks, the message's process ids and the start
events. They are now hash lookups for the published message.

`ManyStartsTest` asserts the counted work for a message with and without a key, a correlation and a signal.

## What remains

An instance that a message with a key started releases its lock when it ends. That decodes and rewrites the mailbox, with
one group and one lock per process. Each such transaction is short, but for one key their sum is quadratic in the
number of processes. Groups and locks [now spill](successions.md#many-processes-on-one-key) into their own records.
