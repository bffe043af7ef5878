# An input overtook an overdue timer of a large instance

**Found by** the fix of [the order of timers](timer-order.md), which left it open.

**Symptom.** In an instance with more than 256 active elements, a job result, message, signal or variable update was applied before a timer that had been due for 10 s.

**Cause.** Such an instance's elements are not searched, so an input waited only for the timers that a scan had found and no task had handled.
That omits the timers not yet found, and those that their task had queued behind the input.

**Fix.** The index keeps, per slot, a lower bound of the timers that it has yet to find. If that bound and the instance's own both precede an input's arrival,
the input is held until the scans have passed its arrival. It then yields once, to the found and the queued timers together.

| Option | Outcome |
| --- | --- |
| Store the earliest timers in the instance | Not built. Once they have fired or are cancelled, only a search finds the next |
| Use the slot's bound of all entries | Not built. Deferred steps and matching put entries that are due at once, so most inputs would wait for a tick |
| Yield after each page of a scan | Not built. An input yields 16 times, and a page has as few as 8 entries |

**Cost.** While a timer of its slot is due, an input of such an instance can wait for a tick and a scan. In a burst, it waits until the index reaches its slot, and can time out.

**What remains.** A partition holds 100,000 timers and deliveries. A timer beyond that is retried after 10 s, and an input does not wait for it.

**Test.** `TimerOrderTest`, with 300 and 5,000 items.
