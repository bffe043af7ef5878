# A newer buffered message overtook a wait that a later step began (partly open)

**Found by** a search for limits that change a result, after the instance clock had removed the others. Release 0.3.0 has the same code, and named only the first cause, as an exception in the guarantees.

**Symptom.** A key in another slot has the buffered messages `confirm` and then `stop`. The instance waits for `stop` from its start, and for `confirm` after a third message.
The channel may choose `stop` before it knows of the second wait, so the instance must return that delivery. It applied it instead, and `confirm` was never taken. With 20% of the commands between slots lost, that hit 4 of 100 items of a multi-instance, and about a third of 300.

**Causes.** The instance returns such a delivery only if its record has an entry for the key.

1. At 64 entries the oldest was dropped, even while it held back a delivery.
2. An entry was created only if an older sibling was in memory, or the key had already delivered. An instance's record holds eight subscriptions, so a wait that another key's message began lacked it from 10 items on. I had expected this to need 64 keys too.

| Option for the first cause | Right | Seconds for 1,000; 3,000 keys, on a busy machine |
| --- | --- | --- |
| Drop the oldest | No | 7.7; 28 |
| No limit | Yes | 11.5; 90. Every key with a buffered message would enlarge the record that each delivery rewrites |
| **Drop only entries that hold nothing back** | Yes | Not timed. As the second row where each key gets a later sibling, and otherwise as the first |

**Fix.** The third row, and the step loads the instance's subscriptions before it looks for older siblings.

**Open.** That load ends at 256 elements or subscriptions, so a limit still changes the result beyond it. Treating every wait of a large instance as a set would be safe in this direction, but makes each large multi-instance quadratic,
and does not repeat an older sibling's lost open. The one rule would be a record per instance and key, which lists that key's undrained subscriptions and replaces `DrainingKey`. It would remove both limits and the quadratic cost.

**Tests.** `MessageOrderTest.newerMessageDoesNotOvertakeOnAnyOfManyKeys` and `newerMessageDoesNotOvertakeAWaitThatAnotherKeyHasBegun` failed before. `largeInstanceOrdersAWaitThatAnotherKeyHasBegun` is expected to fail.
