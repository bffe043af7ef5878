# Two commits instead of three for a message to another slot

## Problem

A tenth of the `shipment` messages have their instance in another slot, and they were nearly all of the slowest 1%. Their answer took three commits in series:
the publication (C1), the instance's step (C2), and the channel's record of the instance's report (C3). The job that such a message triggers needs only the first two.

## Options

| Option | Commits | Decision |
| --- | --- | --- |
| Answer after C1 | 1 | No. That was release 0.1.0, and a later call [overtook the message](held-effects.md) |
| Send the delivery before C1 commits | 1 | No. If C1 is lost, the instance has applied a message that its channel does not know. The retry may then go to a competing instance, and keys are reused |
| The instance's leader answers the gateway | 2, and one hop less | Not built. It needs the same rules as the next row, and the gateway would get answers from a partition that it did not ask |
| **The channel's leader answers when the report arrives** | 2 | Built. The report proves C1 and C2, and the next leader can derive C3 again |
| The same, if all records that the transaction read are committed | 2 | The first design. It is general, but does not say when the TTL starts |

## When the TTL starts

C3 is not only bookkeeping. A TTL is held while its publication is unanswered, and C3 starts it. If C3 is lost after the answer, the next leader cannot tell whether the
client has its answer, and only the instance could. In an outage, the message and its id would outlive the TTL, which the audit rightly counts as a violation.

| Way out | Decision |
| --- | --- |
| Early answers only for TTL 0, or for long TTLs | The first does not help the workload. The second is wrong after a long power loss |
| Commands that depend on the TTL wait for the report | Exact, but a wait's registration would depend on another instance's settling, and two of those deadlock |
| The gateway's retry proves that there was no answer | Not exact: a deposed leader's answer can cross the retry |
| **The next leader counts the TTL from the publication** | Built. A message with the main key does the same when its leader fails between commit and answer |

To keep the last from shortening a TTL in a long outage of the instance's partition, the leader withdraws the permission after 500 ms, in a commit. That is the delay below which a TTL already counted from the call.

## The model found a loss

`models/early-answers.py` checks one publication with one or two processes, two failovers and a deposed leader, in 56,146 states. The first version had three rules, passed its four
scripted simulations, and failed in the model. I had argued that a report proves C1, because the delivery leaves after it. It proves *some* leader's C1: keys that were never committed are generated again,
so a deposed leader can get the report for its successor's message, and would have acknowledged one that no log has. The permission now takes effect only when its own commit has been confirmed.

| Rule | Without it | Removal patch |
| --- | --- | --- |
| The message is live for one process, and starts none | The answer precedes the second process's step | `early-answer-one-process` |
| The publication has committed in this term | A deposed leader acknowledges a lost message | `early-answer-committed` |
| An inherited permission starts the TTL | The message outlives its TTL | `early-answer-inherited-ttl` |
| A delay withdraws the permission | A later failover shortens the TTL | `early-answer-withdrawal` |

## Measurements

`EarlyAnswerTest.answerNeedsNoThirdCommit` shows the answer without C3. **The gain in p99 has not been measured.** In the [runs on three nodes](leader-cost.md#second-pass), stalls of the shared machine decided p99 in ten of twelve runs.
Without early answers it was 62 to 1,934 ms, and with them 357 to 1,997. In the two quiet runs, both without them, p99 was 62 ms for a publication and 54 to 55 for its job, which takes two commits. That difference is the likely gain, and far less than a third.

## Limits

The inherited TTL is a narrower promise than before. If the channel's leader fails within 500 ms and the instance's partition then stays down for longer than the TTL, the `messageId` ends before the answer. The model exempts that case, and the guarantees state it.


Only a message that finds no earlier unanswered one in its channel is answered early. A busy key in another slot still takes three commits, and is bounded by its round trips anyway.
After a lost C3, a list shows the message as `DELIVERING` until the repeated report arrives.

## Removed again

The design gave up a part of the TTL promise for a gain that no run had shown, so the answer takes three commits again. 4cf1326c has the code, its tests and its rule removals.
The figures of ae63526c include it.
