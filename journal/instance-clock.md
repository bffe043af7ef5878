# One logical clock per instance

[A later entry](committed-times.md) changes rules 2 and 3 for delayed deliveries and repeated timers.

## Problem

Release 0.3.0 listed eight wrong answers about time and order, with 17 expected failures. They had three causes.

- A step's time had five representations: the match time of a running delivery, the timer's wait start, the start of the stored steps, bounds per token, and four fields per timer. Each construct needed its own rule for passing them on.
- Limits failed open. At 16 timers, 32 instances or processes, 64 messages or 256 elements, the engine continued without the check.
- The engine guessed whether a cycle ends.

A random comparison showed how common that was: with an outage, 16 of 300 models of waits, dates, joins and deadlines gave another result than without.

## Options

| Design | Closes | Cost |
| --- | --- | --- |
| Complete the time per token | Signal throws, interruptions, inclusive joins | Not the overtaken deadline. A rule for each construct, and later for each modification |
| A watermark per slot or partition | The limits of 32 and 256 | A new leader serves only after its overdue timers, so all keys stall for up to 19 s with a million of them. One blocked instance stops its slot |
| A durable inbox per instance | The overtaken deadline | A put and a delete per input, beside 1.87 puts |
| No TTL elapses during an outage | Missed messages | Every TTL lasts 5 to 10 s longer, and taking an expired message becomes normal |
| **A clock per instance** | All of them | 8 bytes per instance. Reads, puts and transactions are unchanged |

[An earlier entry](bugs/late-timer-side-effects.md) had rejected one maximum per instance, because a branch that follows only an older message then counts from the newer input. That is true, and it is the one weaker result.
But the older message's publication was unanswered until then, so it may take effect after that input. No client can tell.

## Rules

1. **Event time.** A call has its arrival, a timer its due time, and a delivery its match time. The acknowledgement of a thrown signal has none.
2. **Clock.** Each input that changes an instance advances `logical_millis` to its event time, and every wait begins there. `RequestGate.getEffect` treats each new request as a change unless it is listed as a query.
3. **Timers.** A positive duration counts from the real time, or a job's timeout could expire before any worker saw the job. A date or `PT0S` has the later of its date and the clock.
   If that event has already fired at this logical time, it is due 1 ms after the real time. So every cycle advances the clock, and both counters of 16 are gone.
   The first version missed cycles whose only wait is a signal throw event, which stopped the purge for good. A repeated one now advances the clock to its acknowledgement.
4. **Order.** An input follows those with an earlier event time.
5. **Buffered messages.** A message that was published over 500 ms after the clock waits until each other undrained subscription has a lower bound that is at most 500 ms earlier.
6. **Purge.** A thrown signal holds the purge bound at its instance's clock until it is acknowledged, and a held call at its arrival. The [renewal of signals](bugs/postponed-signal-stops-purge.md) is deleted: it would purge messages that the wait behind the throw must take.
7. **Cycles.** A cycle beyond `cycle-work-limit` raises an incident. An instance is then settled or not, and the third state, with its 5 s, is gone.

A process with a computed signal name or a call activity stands for every name. The search through 32 called processes is deleted. In return, such a process's long step behind a timer delays all signals.

## Merging buffered messages

Bounds are the channels' own timestamps. Competing instances then compare the same values, so the earliest message never waits, and there is no cycle.
A subscriber that is not first in its queue gets no delivery, so the answer to its repeated open carries the bound. Without that, two instances that compete for two keys deadlock.

A timer must not pass an earlier message just because that channel's clock is ahead. Storing a second, local estimate per bound would need a second minimum.
The instance instead stores the largest lead that any bound has shown, and subtracts it.

The prototype loaded all elements for each delivery, and waited for a resend after each deferral. The minimum had to become cheap:

| Option | Outcome |
| --- | --- |
| Store only a count and a minimum | When the minimum rises, the next one is unknown. Collecting all bounds again costs one round per 500 ms of the outage |
| All bounds in the instance's record | 200 KB for 10,000 waits, rewritten by each delivery |
| Bounds on the heap | Unbounded, and dropping one would block its instance |
| A binary heap in records | Removing an entry needs its index, so each swap rewrites a subscription |
| **A trie over the keys, with each child's minimum in its parent** (`MinimumTree`) | No record up to 32 entries, and one per level beyond. A key finds its own entry |

A transaction that makes the first deferred message eligible sends `resume_delivery`. A hundred messages of a hundred keys then need no resend.

## Timers in large instances

A timer that is due when its wait begins has its index entry at the real time, not at its event time. Beyond 16 or 256 elements the engine knew only the index, so a later timer or input passed it.

| Option | Outcome |
| --- | --- |
| Keep `timer_bound_millis` in event times | It tells that such a timer exists, but not which. Not built |
| Put the entry at its event time | It would delete `LateTimers`. But the index cannot order equal event times by date, and one loop over close dates would hold all signals. Not built |
| **A second `MinimumTree`** of the elements with such a timer | Its first element is loaded, and the rules for small instances apply unchanged |

Terminated elements are removed in the background, and their entries would hide live ones. The interpreter prunes them before the instance settles.

## Held calls

With a call at 11 s, a deadline at 12 s and a buffered message from 15 s, the message used to win: the deadline could not pass the call, and the call needed a settled instance.
The call now runs on the unsettled instance, and its answer stays held.

Letting every call pass the later messages was rejected. That no call overtakes an acknowledged message depends on no clock today, and would then depend on two. A call passes a message only where a timer does.
A query never runs early, so fresh reads still depend on no clock.

One wrong order appeared on the way. A late timer that ran before a held call awaited all entries with an earlier key, and so took along a deadline that was due after the call's arrival.

## A message without a TTL for another key

An instance is placed by key A. Its timer is overdue, because its partition has no leader, and the wait behind the timer will compute key B. A message for B without a TTL arrives.

Take a second run that differs only in that the instance does not exist. The partition of B has the same state and the same inputs in both, for as long as the other partition is unreachable.
In the second run it must answer and drop the message, or one unavailable partition stops every such publication in the cluster. TTL 0 is the default of REST, and [a prototype](bugs/publication-overtakes-timer.md) showed that outage.
So it answers and drops the message in the first run too.

Keeping the message for waits that claim an earlier start would compare two clocks, and would deliver a message after its correlation got `NOT_FOUND`.
The result is a valid order: the publication precedes a late timer, and no client has seen that timer's effects. The case is therefore part of the fault model.

For the key that placed the instance, the slot does know. `PublicationGate` now pages through all of that key's instances. While its slot has an unfinished timer, a publication without a TTL takes one scan and transaction per 32 of them.

## Stored data

`Version3TimeMigration` reads the clock from the timer's wait start, the start of the stored steps, or the bounds per token. `StoredTimeTest` continues ten states that 0.3.0 wrote.

## Evidence

`OutageEquivalenceTest` compares each model's run without a fault against one with an outage, and a random budget, cache and number of idle elements. Differing seeds, of the first 200:

| Engine | No timer fires during the outage | No command between slots arrives |
| --- | --- | --- |
| 0.3.0 | 27 | 26 |
| The clock, with timers of large instances from the index alone | 14 | 6 |
| With the tree of late timers | 0 | 0 |

The first 300 models had neither large instances nor competing dates, so the clock alone had passed them all.
`BufferedMergePropertyTest` lets up to 300 instances compete for up to 80 keys under faults. It found [two faults](bugs/deferred-message-deadlock.md).

Seeds 1 to 2,600 of the former and 1 to 316 of the latter pass. Two tests were wrong in large runs:

- In seed 1355 with competing instances, a placement key shared its slot with a message's key. That message was live, and rightly waited for the end of the cut.
- In seed 564 of `BudgetIndependenceTest`, a sequential multi-instance repeated a past date. Its second timer was due 1 ms later, and only the interrupted engine's time advanced.

## What remains

- The second firing of one timer event at one logical time ends the backdating, also in a finite loop or a sequential multi-instance. Exempting events that are on no cycle was rejected:
  100,000 items with `PT0S` would then all precede any call, including a cancellation.
- With more than 256 waits for one key, the instance does not load them all, and learns their bounds from resends. Late messages then advance by one 500 ms interval of their publication times per resend.
- The messages of one key that were buffered before their waits began are ordered across names only within [the limits of `SiblingOrder`](bugs/newer-message-overtakes-later-wait.md).
- A call that a new leader receives again counts from that arrival.
- The fifteen classes that delay an input or an answer remain. `Execution` lists them. The condition of quiescence and the renewal of signals are gone.
