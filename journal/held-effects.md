# Effects wait for other slots

## Problem

A step was acknowledged while its commands to other slots were still in the outbox, and a client can be faster than the outbox.
Independent tests on real processes found, for a correlation key other than the main one:

| Fault | Result |
| --- | --- |
| 20 ms of delay into the message's leader | 100 of 100 messages with TTL 0 were lost, although the instance's creation had been acknowledged |
| The same | 100 of 100 correlations and searches did not find the waiting instance |
| One node paused | A job completion overtook an acknowledged boundary message in 32 of 50 cases |

## Why the simulator and the audit missed it

Both checked that a message is applied once and in order, *eventually*. Neither checked what a call sees directly after another.

- The simulator's cases gave every message a TTL of 30 minutes, and then polled until the expected result appeared. A late open
  was therefore harmless. Where a message raced a timer, either winner was accepted. No case correlated or searched by key.
- The audit's messages had a TTL of 10 minutes. It used short TTLs only to check that an expired message does *not* correlate,
  and exempted them from the check that an acknowledged message does.
- `RegisterCase` checked real-time order, but only for variables, which are in one slot.
- No fault made the links between nodes slower than the client's for long. The client's own latency hid the gap in most runs.

The checks had been derived from the design, which promised eventual delivery, and not from the promise of fresh reads.

## The check came first

`StateGraphCase` runs up to three clients against one instance of a random state graph, and `StateGraphHistory` searches for a
linearization against an engine with one slot. The instance's final trace fixes every transition, so the search only orders the calls
and takes no measurable time. It failed for 40 of 40 seeds before the change.

## Design

Holding every effect until the outbox is empty deadlocks: a delivery's step opens a subscription, and that open waits for the
delivery's answer. These rules were model-checked on small cases. A subscription is *drained* once its channel has registered it and has no
buffered message left for it. An instance is *settled* when all its subscriptions are drained and it has no deferred steps.

| Rule | Code | Removal patches |
| --- | --- | --- |
| 1. An unsettled instance applies only buffered deliveries | `Settlement.acceptsInput`, `HeldInputs` | `timer-waits`, `request-waits` |
| 2. Nothing that shows it leaves: no response, job, close or answer to a live delivery | `RequestGate`, `HeldJob`, `HeldClose`, `PendingStarts` | `response-waits`, `job-waits`, `close-waits`, `live-answer-waits`, `start-waits` |
| 3. Opens, and answers to buffered deliveries, leave at once | `SubscriptionCommands` | `buffered-answer-leaves` |
| 4. Nothing waits for a close's acknowledgement, so a search confirms its hits | `KeySearch`, `HitConfirmation` | `search-confirms-hits` |
| 5. A publication is live, and unanswered, until it is consumed or its process has no subscriber | `LiveMessages` | `publication-waits`, `live-message-returns` |
| 6. Buffered messages go first. `opened` follows them, even while a live delivery is pending | `Deliveries.isBufferEmpty` | `drained-after-buffer`, `drained-despite-live` |
| 7. An ended subscriber stays until its close | `Channel.endSubscriber` | `ended-subscriber-stays` |

Decisions within these rules:

- **A live message needs no record.** All subscribers of a process share one open position, and the live messages are the unconsumed ones
  from there on. A list of live messages in the channel would have needed a bound, and a busy key would have met refusals.
- **Holds are volatile, and their conditions are derived from state.** A retry computes the same conditions from its stored response. Only
  three things had to be stored: held closes, the keys of elements that an unsettled step removed (or a completion would get `NOT_FOUND` at once),
  and a count of the unsettled instances that a message started.
- **A held timer stays in the due index**, whose cursor moves on. Parking the index's task would have delayed the slot's other timers, and
  postponing the entry would have reordered an instance's timers after a failover.
- **A local subscriber that cannot take a live message gets it through the outbox**, addressed to its own slot. That reuses resending
  and recovery. If the instance settles within the transaction, as with the main key, nothing is written.
- **A returned message's TTL restarts through a range in the log.** Rewriting its pages could exceed a transaction's size.
- **The gateway learns of a hold** after 30 ms, and takes the call out of its window and latency samples. An immediate notice would
  have cost a message for every publication to another slot.
- **Signals are acknowledged after delivery for any number of waits.** The old limit of 1,000 kept large broadcasts within a deadline,
  but let a later command overtake them. An unknown outcome is the lesser harm.

## Successors

An instance's end can let a buffered message start the next instance for its key. Only the response in that transaction waited for the
successor. A retry, a query (`NOT_FOUND`) and a publication from another slot showed the end early, and a following message with TTL 0 was lost.

The ended instance now stays unsettled until its successor has settled, or none can start (`Successions`), so rules 1 and 2 apply unchanged.
A start lock and its instance are always in one slot. An end without a candidate message stores nothing.

- **The ended instance is stored under its own key, without elements.** Keeping it in the mailbox would have denied the successor that
  position. Moving its closes and keys to the successor fails if the budget defers the start, because there is no successor yet.
- **A successor that ends unsettled passes its predecessor on.** Otherwise a backlog would build a chain that one transaction must release.
- **A close on a start message's channel leaves if nothing else can start a successor**, because that subscriber blocks the start.
- **A live message that loses its last subscriber can start the successor.** Its held answer then waits for that instance too.

Two mistakes: the element count is invalid after saving, which deleted running instances in `RandomModelTest`. And looking for an ended
instance cost every late command a read, which changed the random sequence of `CorrelationPropertyTest` and exposed its gap (see below).
The read now needs a start lock or a waiting predecessor in the mailbox.

## Clocks

Wait-start times remain only so that an outage does not expire a message. Comparing the instance's wait start with the channel's expiry
both loses messages and revives expired ones (`clock-free-expiry`). Each copy of an open now says how long ago the wait began on the sender's
clock, and the channel subtracts that duration from its own time if it is at least 500 ms.

A duration misses the time that a copy spent in a socket while the receiver was paused. A tolerance of one second on the absolute times would cover
that, but makes results depend on clocks again. Instead, a copy that looks old is not used: the channel asks for a new one. Under real skew this costs
a round trip and changes no result.

The extension first applied to TTL 0 too, as before. That was wrong twice. About 1 seed in 150 revived a message that had been dropped 3 to 680 ms
before the wait's call, because one wrong clock can advance partition time and then stall it. I took that for an unavoidable clock error, and made the
checker tolerate it. The audit then found 7 of 9,500 histories on real processes: a message was acknowledged, a query or a correlation
showed that nothing waited for it, and a backdated wait took it all the same. The checker had permitted that from the start, because it followed the design.

A message with TTL 0 is now dropped for good when it is answered, and the checker has no tolerance. An outage can still extend a positive TTL,
and a wrong clock can add up to 2 s to that. Stored messages of version 1 keep the old rule, because their creations were acknowledged early.

## Order across names

The model allows a gateway to take any buffered message. For two names of *one* key that differed from the main key's result: the first
open won, not the oldest message. Letting the instance wait for both channels' offers deadlocks two competing instances. So each open
registers its siblings too, and the channel lets a sibling's older message go first (`SiblingOrder`). A loop's takeover broke that once more,
because the old subscription's batch was already reserved; an undrained subscription that gets a sibling is now replaced.

## What failed on the way

- `FailoverTest.messagesCorrelateOnceWhenHalfOfTheSlotCommandsAreLost` stopped finishing: each publication now waited for resends at
  500 ms. The first resend now follows after four round trips to that partition, at least 40 ms. A fixed short timeout would have multiplied
  the load of a slow partition. This also shortens the wait after a slot move.
- Only 1 of 32 random seeds noticed `live-answer-waits`, so it has a scripted scenario too.
- 32 random seeds noticed neither `ended-subscriber-stays`, which needs sustained publishers, nor `clock-free-expiry`, because the partitions of a
  small cluster share their voters. Each has a scripted scenario. The former passed without the rule until commands between slots were delayed:
  sooner or later an open arrived before the previous close, which kept the channel's messages live by chance.

## Cost

`ShipmentBenchmark 800`, per message of the whole mix, in the last round, on the commit that added the holds and on its parent:

| | Transactions | Reads | Puts | Deletes | Bytes written | Bytes allocated |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1.50 | 1.83 | 1.87 | 0.51 | 967 | 22,274 |
| After | 1.50 | 1.85 | 1.89 | 0.51 | 977 | 24,009 |

The additional read and put mark a subscription as drained, once per shipment. The real price is latency: a message with another key is
acknowledged after three commits instead of one. [Early answers](early-answers.md) later made that two.

## Not done

- Searches and lists had gaps, and no simulator case checked successions. [A later change](successions.md) closed those.
- Rule 7 also ignores `ended` unless a buffered delivery is pending. No patch removes that part.
