# A newer buffered message overtook a wait that a later step began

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

**First fix, replaced.** The third row, and the step loaded the instance's subscriptions before it looked for older siblings. That load ended at 256 elements or subscriptions, so a limit still changed the result.

**Fix.** The instance counts its undrained subscriptions per key (`DrainingKeys`). A key's only one opens alone. All others are registered in sets, and the first set repeats the one that opened alone.
Every set blocks the key's buffered deliveries until it is confirmed. An entry ends with its count, and has its own record beyond 8 keys. Both limits and the search for siblings are gone.

| Design | Why not |
| --- | --- |
| Every wait of a large instance is a set | Does not repeat an older sibling's lost open |
| A list of all undrained subscriptions per key, which I had planned | 10,000 items that wait for one key would rewrite 80 KB at each answer, and each set would repeat all of them |
| The channel confirms each open, and the instance counts the unconfirmed ones | One more command for each wait with a buffered message, and a new state for opens that 0.3.0 left on their way |
| **A count, and one uncovered subscription** | Chosen. A pending set already protects its members, so nothing has to list them |

Reading the old code for this showed two more faults, which the rule removes and which I did not reproduce. A set omitted an older sibling that had the name of its first member, although another member's name differed.
And all members took the first one's start time, although messages in one transaction can advance the instance's clock between them.

**Tests.** `MessageOrderTest.newerMessageDoesNotOvertakeOnAnyOfManyKeys` and `newerMessageDoesNotOvertakeAWaitThatAnotherKeyHasBegun` failed before; the second one with 300 items also after the first fix.

**A regression of the fix,** found by an independent review. The migration counted only the subscriptions in an instance's own record, so a later sibling of a spilled one opened alone. Release 0.3.0 had created that key's entry at its first delivery.
Of 500 states that 0.3.0 left in the middle of a registration, 57 then had an overtaken message, against none when 0.3.0 continued them. Such a subscription is now counted at its first buffered delivery, and none has.
