# An instance that waited for several keys took any key's buffered message

**Found by** a review of 0.4.0, whose guarantees listed it as a limit.

**Symptom.** `scan` was buffered for one key, and 5 s later `stop` for the main key. A new instance that waited for both took `stop`. With the keys exchanged, it took the older message.

**Cause.** Only the messages that were published after the instance's logical time waited for the bounds of the other subscriptions. An earlier one was applied on arrival, and the main key's arrives first.

**Fix.** From feature level 5, every buffered message waits until no other undrained subscription can have an older one, without a tolerance. Bounds are the channels' own times, so the oldest never waits.

| Option | Outcome |
| --- | --- |
| Keep the tolerance of 500 ms | Not built. Two publications in a row, the usual case, would stay unordered |
| Order all waits | Not built. 50,000 parcels with a buffered message each would take a round trip per millisecond of their publications |
| **Order all but the concurrent items of a multi-instance** | Chosen. An item's wait still follows the waits of its element and its scopes, which can end it. A completion condition orders all items |

The channel already orders one key's messages for a whole root instance, so those need no bounds. If all undrained subscriptions have one key in another slot, none is compared.
That also ends the slow delivery to over 256 waits for such a key, which advanced by 500 ms of publication time per resend.

My first version made 50 items with a completion condition and one key take a resend per message, because only 8 subscriptions are in the instance's record, and the others kept their old bounds.
A delivery that needs those bounds now loads up to 256 subscriptions. Beyond that, items that may share a key count as concurrent, as all did before.

**Cost.** A step that begins to wait for several keys with buffered messages takes a round trip and a second delivery per message. A step with one key, or without buffered messages, is unchanged.

It also [stalled competing instances](competing-instances-stall.md), and [slowed items with a completion condition](ordered-items-take-round-trips.md).

**Open.** Concurrent items that write one variable, or throw an error, still race. I built the order for all items once deliveries were cached: 6,000 parcels with a boundary message took 16.5 s instead of 6.7 s in one run each, and their creation timed out.
Ordering only small loops would let a limit change a result.
Over 256 waits for the main key, or beside another key with buffered messages, still learn the bounds for late messages from resends.
A bound per key instead of per subscription would end that, but needs a count for each local key on the path of every wait.

**Tests.** `KeyOrderLimitTest`, in which the open cases are expected to fail.
