# Held calls and credit

## Problem

A leader holds a call that waits for another slot, or for its instance's remaining steps. After 30 ms it tells the gateway, and the call returns its credit, so that a partition
that is down blocks no other. Credit then bounds nothing: eight calls per 30 ms are more than a partition can finish. Overload showed as timeouts, not as refusals.

| Load | Result |
| --- | --- |
| `relay` at 7,500 messages/s on three nodes of one core, deadlines of 2 s | 20,886 unknown outcomes in 20 s. One node had 6,900 commands of other slots queued |
| Creations on 48 nodes | The typical call was held for 69 of 111 ms, and one leader had 6,000 commands queued |
| Creations of two transactions at twice the capacity | A third ended with an unknown outcome |

A hold has three causes, which need different answers: a queue (count it), a stall or a slow link (do not), and the leader's own long steps (count it, but only against that process).

## Queues between slots

| Option | Verdict |
| --- | --- |
| Held calls keep their credit | Not built. One partition without a leader fills the windows of all others |
| The gateway counts holds that are as old as those that get answers | Not built. A slow link looks the same, and would limit a gateway to eight calls per round trip |
| The leader subtracts its held calls from the credit | Not built. The least credit still admits 200 calls a second per gateway and partition |
| Refuse a publication whose delivery would go to a congested partition | Not built. The target is known only after the execution, so a refusal would cost as much as the call |
| **Partitions report their queueing delay, and the notice waits for four times the longest** | Chosen. A partition that is down or far away reports none |

`SlotCommandBatch` carries the sender's own delay, from feature level 5. Calls that wait for a queue stay in their gateway's window, so credit, the overload detector and the gates apply unchanged.

| `relay` on three nodes of one core with 16 partitions, deadlines of 2 s and retries, one run each | Offered per second | Unknown outcomes per second |
| --- | --- | --- |
| Before, with the index | 7,500 | 1,044 |
| After, without the index | 12,000 | 157; 24 on warmer nodes |

**Cost.** While a partition has a long queue, calls that wait for it delay the other calls of the partitions that send to it. Their mean latency is then limited to about 0.4 s. The notice does not know which partition a call waits for, so [no delay counts while one is silent](bugs/held-calls-for-a-stopped-partition-keep-credit.md).

## Long first steps

The same rule would let eight long creations block a gateway's other calls. [A bound at the leader](bugs/surge-of-long-creations-is-admitted.md) had failed because its refused calls
became the whole partition's backlog. The notice now says that the leader is still running a new instance's steps, and the gateway gives that process or message name a credit of its own (`StartLimits`).
It has an overload detector of its own: a burst is served, and an overload refuses only that process. The excess [no longer waits at the gateway](bugs/long-starts-block-short-ones.md). It first counted as the partition's backlog, [which refused others](bugs/long-creations-refuse-other-calls.md).

| Option | Verdict |
| --- | --- |
| A final refusal at the leader after a fixed wait | Not built. It would refuse a burst of 5 s of work that meets every deadline |
| The same after a part of the deadline | Not built. The first refusal of a surge would come after seconds |
| A credit per process for all its held calls | Not built. Eight endless loops would keep the process out until their calls time out |
| **The same, for calls up to twice as old as the last one that was answered** | Chosen. Until a held call has been answered, nothing is limited |

At twice the capacity of 423 creations/s, on one node: no unknown outcome in 21,139 calls, the first refusal after 588 ms, and a median latency of 601 ms.

## Remains

A publication is acknowledged once it is buffered, which costs less than its jobs. In five minutes at three times the capacity, `relay` acknowledged about 15,000 messages a second, and its jobs stayed at the capacity of
3,200 a second, which is 6,400 messages. The rest waited in the buffers, and was still being worked off two minutes later. Nothing bounds that but the messages' TTL and the disk.

A call that causes long steps in an existing instance is answered before they run, so nothing counts them.
