# Start locks and lists show whole steps

## Problem

[Held effects](held-effects.md) left two known gaps: a search by key could find neither an instance nor its successor if the work budget deferred
the start, and a list of all user tasks or incidents omitted a record before its step had taken effect. Reading the code for their kinds found more:

| Fault | Cause |
| --- | --- |
| A search finds neither instance, also without a deferral | It finds the old one, which has ended when the gateway confirms it |
| A second start message is answered, and a following message with TTL 0 is lost | The answer showed the lock of an unsettled start |
| A returned message with TTL 0 starts nothing, or misses the successor | It stayed live only within the transaction that removed its last subscriber |
| A list shows a task of an instance with deferred steps, or of a cancelled one | Hits were confirmed only while the slot had an open in the outbox |

The simulator missed them because no case had a successor, and because it runs with the default work budget, which its small models never spend.

## Start locks

| Option | Result |
| --- | --- |
| Hold the search during a succession | Not built. It leaves the race with the confirmation |
| Repeat the search when a hit is refuted | Not built. It starves while instances end faster than a confirmation takes |
| The lock names its last settled holder, and a search reports that without confirmation | Chosen. The search never waits |

A lock is *in transition* from a start or an end until a holder has settled or none can start. It also names the ended predecessor, which replaced
three fields in instances and channels. Publications to its start events wait as inputs during a transition. Holding only their answers would
drop a message for an instance that starts and ends in one step. A start channel that has lost a subscriber keeps its messages live until the transition ends.

The first version kept the messages of every channel live, and let a queued message begin the next transition at once. A backlog of successions
then delayed answers and start messages until it had ended.

A lock of 0.1.0 names no holder. The search uses the embedded instance, and confirms any other, so it can miss the first succession of an instance that is not embedded.

## Lists

| Option | Result |
| --- | --- |
| Defer deletions, and confirm every hit | Not built. It costs a call per item, and shows neither task if one replaces another during the list |
| An unsettled instance holds its changes to these records | Chosen. A scan is exact, and does not wait for an unavailable slot |

Changes beyond 16 KiB, and background removals, cannot be held. They write a marker at the start of the slot's range, which costs other lists no seek.
A list that meets one waits for its owner and confirms the slot's hits, so it can omit both a removed record and its replacement.

## Many processes on one key

Each end decoded and rewrote the locks and groups of all processes. Beyond 16 they are now in 32 pages by hash, with a summary per page in the channel.
One record per process would need a directory, or a linked list with one read round per entry, because a publication needs them all.
An end still rewrites a 32nd of the entries, which is about 500 bytes at the limit of 1,000 processes. Per end, with 1,000:

| End | Transactions | Bytes written | CPU, us |
| --- | --- | --- | --- |
| Job completion | 1 | 339 | 45 |
| Cancellation during a wait for the key | 1 | 970 | 73 |
| One message with the key | 0.1 | 195 | 34 |
| One message with another key | 3 | 1,583 | 118 |

Starting a successor from a buffered message still decodes that message's list of process ids.

## The other documented limits

| Limit | Verdict |
| --- | --- |
| One key's messages are ordered across up to 16 names | False. `NameOrderTest` failed with 10 names, for the main key too: the order used only the channels and requests in memory, and a mailbox has 6 inline channels. `SiblingBacklogs` now stores each name's next message. Reading all channels instead would spend the budget before any delivery |
| A late subscription's rank is inexact among more than 32 | A fault: it passed instances that had been acknowledged earlier. It now goes to the end, unless it has a buffered message |
| A delayed wait counts as later by its transit | Correct: the wait takes effect at its registration |
| `consumedBy` of a listed message can name a process whose step is unsettled | Kept. It is the channel's state, and waiting would hide it during the outages that it helps to diagnose |
| Superseded processes are kept in memory | A fault; see [node identity](node-identity.md) |

## Checks

`SuccessionCase` checks linearizability on two models, whose scripts spend a random part of the budget. Seeds of 32 that fail without each rule:

| Removal | Seeds |
| --- | --- |
| `search-reads-locks` | 19 |
| `predecessor-waits` | 18 |
| `start-publication-waits` | 3 |
| `listed-changes-wait` (`StateGraphCase`) | 2 |
| `returned-message-awaits-start` | 0, so it has a scripted scenario |

`CorrelationPropertyTest` failed 12 of 150 seeds. In all 1,021 expired holds of 200 seeds, only the model whose waits are shorter than a round trip had not
consumed the oldest live message, which is the documented starvation. The test now repeats exactly the attempts whose hold has lasted 60 s. In 1 of 1,000 seeds
that outlasted the request's retention, so the repeat is a new request with the same message id, as a client's is.
