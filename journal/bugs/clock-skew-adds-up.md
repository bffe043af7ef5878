# A small skew of one clock moved an instance's logical time back without a bound

**Found by** the checker of an independent recorded history, in 2 of 781 replays. The [committed times](../committed-times.md) caused it, so no release has it.

**Symptom.** One clock was 0.3 s ahead. After 30 buffered messages from another partition, an instance took a message that had expired 3 s before its creation, and passed an instance that had waited longer. So did 20 ms with 400 messages.
With 20 ms, an instance's second wait for a key also passed its first.

**Causes.** A time that travels to the slower clock loses the difference, and gains nothing on its way back. A wait's start returned as the match time, and the next wait began there, because a token stored its time only in a late step.
And each open's correction includes its own delay, so two equal starts arrived in any order.

**Fix.** A token that waits for another slot or for a signal stores its time, in the field that late steps use, so nothing behind it begins earlier. A corrected start queues by arrival within the tolerance, also behind its own instance.

| Option | Outcome |
| --- | --- |
| Let the delivery return the unconverted start | Exact, but each subscriber needs a new stored field. Not built |
| Add the difference on the way back | The receiver cannot tell it from a delay. Not built |
| **Store the token's time** | Chosen |

**Cost.** About 8 bytes in each element with such a wait.

**Tests.** `ClockSkewTest`. No test had a skew together with more than one round trip.
