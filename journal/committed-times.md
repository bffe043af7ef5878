# Waits begin at committed times

## Problem

One pause of the cluster made 16 to 25 of 32 instances with a delivery in transit miss their next acknowledged message. [The instance clock](instance-clock.md) gave each input an event time, but
a command between slots carried that time as a delay, `sent_at - start`, which the receiver subtracted from its own time. The time in a socket or a queue therefore moved the wait, without a bound.
`OutageEquivalenceTest` only dropped commands, and a resend has the true delay, so it never showed this.

## Options

| Design | Outcome |
| --- | --- |
| Ask again for each copy that seems old, as opens did | The second copy can be held too. Not built |
| Use the sender's time as it is | Exact for equal clocks. With 900 ms between two partitions, it revives expired messages and loses others (`clock-free-expiry`) |
| Keep a measured difference per pair of partitions | Results would depend on volatile state, which is stale after a step of the calendar. Not built |
| **Use the sender's time, and apply only the difference that causality proves** | Chosen |

## Rules

1. **Conversion** (`SlotCommandTimes.toReceiverMillis`). A command is sent before it arrives, and after the probe that it answers. That bounds the difference of the clocks, and the receiver takes the value in those bounds that is nearest to 0.
   With equal clocks that is 0 after any delay. Once a probe has shown that they differ, it takes the earlier bound, whose error keeps the message.
   A wait can still be late by the difference, if the receiver's clock is behind and a delay hides that.
2. **Probes** only measure, and [a slow one may be repeated](bugs/delayed-probe-hides-clock-difference.md). An open that seems 500 ms old or early gets one if its channel has a message that may have expired since. A delivery gets one from 2 s, the size of a step of the calendar, so that a queue under overload does not double the deliveries.
3. **Tokens** (`TokenTimes`). An input that is older than its instance's clock is a *late step*, and counts from its own time. A join stores the time of each waiting token, and a scope that of its latest completion. A token that passes either takes the later time.
   An inclusive join also stores when a token that could reach it last went elsewhere. My first version used the whole scope, whose unrelated branches then postponed the wait.
   Other steps read none of this. Release 0.3.0 had such times without the clock, and they could not order inputs; the clock still does that.
4. **Queues.** An open that is under 500 ms old still queues by arrival, unless that costs it a buffered message. Otherwise a clock that is 10 ms behind would let a later instance pass an acknowledged one.
   My first version compared the two starts instead of the age, and kept a delayed open behind 40 later ones.

`DeliveryDelayEstimator` and both exceptions for the messages of 0.1.0 are deleted.

Rule 1 needs no new field, so it applies at feature level 4, in each partition whose leader has this release. Probes and token times need level 5. Without a probe, a receiver whose clock is ahead keeps messages longer.
A join token from level 4 counts as the instance's clock.

## Evidence

`OutageEquivalenceTest` now also holds every command of the outage until its end, then all commands in ten pauses of up to 30 s, and single ones for up to 4 minutes. A further test compares that run with one in which all keys share the instance's slot.
My first version held each command on its own, and passed on 0.4.0: a resend overtook each held copy within a second.

The test fails on 0.4.0 at seed 6. Seeds 1 to 5,000 pass; they ran before the rule for inclusive joins.
With 0.4.0 and this release in one cluster, deliveries in transit continued through an upgrade, a pause and a rollback of their receiver.

## Cost

`ShipmentBenchmark 800`, old and new side by side on a busy machine. The new build also has this release's other changes to the engine.

| Per message | 0.4.0 | Now |
| --- | --- | --- |
| `shipment`: CPU in three runs | 15.5, 16.5, 15.4 us | 17.5, 20.1, 17.4 us |
| `shipment`: bytes written; allocated | 942; 15,000 | 954; 16,800 |
| `relay`, only the first round: CPU; bytes written; allocated | 61.3 us; 2,209; 46,400 | 63.7 us; 2,232; 48,800 |

Transactions, reads and puts are unchanged. The likely cause, not profiled, is that each completion in a sub-process parses and writes the details of its scopes. A plain field in the element's record would avoid that.

## What remains

- [A cycle of gateways repeats a past date 50 times](bugs/repeated-past-date-misses-message.md) at one logical time.
- A message for an existing wait still follows a deadline that fires while its delivery is delayed. Its publication is unanswered until then.
