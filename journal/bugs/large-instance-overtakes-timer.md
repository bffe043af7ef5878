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

**Test.** `TimerOrderTest`, with 300 and 5,000 items.

## More timers than a partition holds

**Symptom.** Of 101,000 overdue timers of one instance, some fired out of order or after a later query, and a signal missed the wait behind them.

**Cause.** A partition holds 100,000 timers and deliveries. A further timer was left to a scan after 10 s, and nothing knew of it meanwhile.
An input that waited for the scans filled that limit by itself, because every timer that they found queued behind it.

**Fix.** `DroppedTimers` keeps the first such timer of each large or long-running instance, and one per slot for all others, until a scan starts before it. The instance's later timers and inputs wait for it, and so do signals.
Small instances find their timers among their elements. An input that waits for the scans lets the earlier timers pass at once, which does not count as a yield.

**Rejected.** One bound per slot would let a blocked instance stop the slot's other large ones. Waiting without letting timers pass deadlocks, because the dropped timers never get capacity.

**Cost.** Such an input or signal can wait 10 s longer.

**Test.** `ManyTimersTest`.
