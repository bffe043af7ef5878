# Items with a completion condition took a round trip per buffered message

**Found by** an independent test of the [order among keys](newer-key-overtakes-older-message.md), which caused it.

**Symptom.** A parallel multi-instance with a completion condition took 13 to 20 s for the buffered messages of 1,000 keys, against 2 s before, and its creation timed out.

**Cause.** The instance dropped each delivery that an older message preceded. At its turn, the instance asked the channel for it again: two commits per message, one after the other.

**Fix.** `DeferredDeliveries` keeps the dropped command on the heap, and runs it at its turn. That equals a duplicate of the command, which the protocol tolerates, so nothing is stored. The copy keeps its time of arrival, which bounds the lead of the channel's clock.

| Option | Outcome |
| --- | --- |
| Ask for the next several deliveries at once | Not built. They come from different partitions in any order, and would be dropped again |
| Make the items concurrent again | Not built. A newer message could meet the condition first |
| Run the copy instead of asking the channel | Not built. An outdated copy would then cost a resend timeout |
| **Run the copy, and ask the channel too** | Chosen. The test's script takes 1.7 and 1.6 s, against 4.7 and 4.9 s in alternating runs on idle cores |

**Cost.** Up to 16 MiB of heap per partition, for 10 s after a delivery's last copy, and one more transaction per deferred message. A delivery beyond that size costs the round trip as before.
A step that begins a further wait still needs a round trip for that wait's bound.

**Test.** `KeyOrderLimitTest.itemsWithACompletionConditionTakeTheirBufferedMessagesConcurrently`.
