# Bounding the work and memory of a step

Times are from a shared 32-core virtual machine whose load average was between 8 and 100, so they are noisy.

## Problem

Legal input stopped clusters in three ways. A transaction counted BPMN steps but not expressions, so 1,500 steps of 7 ms
outlasted the election timeout on each leader in turn. Variables were loaded before their size was checked, so an instance with
200 variables of 3 MB ended two of three nodes, again after each restart. A step that threw was retried for ever, unseen.

## Time

Four mechanisms were added in this order, each after the previous one had proved insufficient.

**1. One count.** Expressions, variables, reads and writes charge one meter, by which the transaction and the scheduler yield.
All expressions of a step share one limit, because 1,000 mappings could each cost the whole limit before.
A count is useful only if a unit takes a known time. Of about 60 trial expressions, these were far from it:

| Expression | Before | After | Cause |
| --- | --- | --- | --- |
| `count` of 50,000 objects | 99 ms | 2.4 ms | All objects were converted. They are now converted on first use, and `count` scans |
| A path into an object with 100,000 properties | 1,558 ms | 4.3 ms | Jackson interned each name. Stored JSON is valid, so a scanner finds bounds without decoding |
| 15,000 paths into a computed context | 4,937 ms | fails after 38 ms | feel-engine copies the context for each path |
| 3,000 filters on a wide context | 1,746 ms | fails after 81 ms | It copies each item's entries into the filter's scope |
| 15,000 powers | 230 ms | fails after 45 ms | A power was one operation |

The limit rose from 1,000,000 to 2,000,000 units, because the new charges would otherwise have failed `for i in 1..30000`,
which the first release accepted. A lower limit was the plan. But transforming 5,000 small objects takes 700,000 units, and users have that.

**2. Pauses.** An instance whose transaction far exceeds the budget continues at a later due time, from a schedule that the loop's
instances share. Holding such tasks back in the scheduler was considered. They would have filled the engine's window of 16 tasks, and delayed other timers.

**3. Another thread.** With the above, `sum(for i in 1..5000 return i)` in a loop still caused six elections, although no
run exceeded 208,000 units. The wrong guess was that counted work bounds time. The stalls were once per node, at the first
evaluation, without a warm-up and on a busy machine. Now an evaluation gets 40,000 units on the loop. Beyond that its command is parked as for
a cold record, and it runs on the background pool. The same input and ten times it then caused no election at a load average of 100; that run had a warm-up.

- The result is kept by position and inputs, so equal evaluations in one transaction still get different UUIDs.
  The seed comes from the loop, because parked transactions draw the same keys.
- The simulator's generator found that an evaluation which fails early cost a round trip and almost no counted work. A transaction
  then repeated itself for each of hundreds of them, and a publication timed out. A detached evaluation now counts at least 40,000 units.
- Still on the loop, within the step's limit: many small mappings, mappings that read an earlier mapping's date or function, and splitting an input collection.

**4. The clock.** Some work grows with the model, such as thousands of boundary events. Instead of charging each such place, a
transaction reads the clock every 64 steps. Results do not depend on where a transaction ends, and no time passes in a simulation.

## Memory

| Option | Outcome |
| --- | --- |
| A limit on the total of an instance's variables | Not built. It needs a counter in each write, refuses a large multi-instance, and does not help the instances that exist |
| The size of each large variable in its scope, and a limit on each use | Chosen. A job, query, result, call activity or expression knows the size before it loads |

The first release stored no sizes, so its variables are loaded one at a time until the limit is passed. What is loaded as a whole,
the names and small values of a scope, has a limit of its own. A message cannot be refused once it is accepted, so a result without
room stays with its element, which raises an incident.

Limits per step do not bound many steps. Commands therefore reserve memory before they load large variables, 24 MiB per loop.

That did not bound the answers. 400 concurrent queries of 3 MB instances filled the 48 MiB send queue to their gateway, messages were dropped, and five
elections followed. The leader cannot see that queue drain, so the gateway now asks for at most 32 KiB first, and repeats two queries at a time without that limit.

## Failing steps

A transaction has no savepoints. Copying its state before each step would cost every message. Instead a failed transaction runs
again, and the step with the same number raises an incident. A failure outside the steps, such as too many writes, halves their number.
That takes at most about twice the work, and nothing when no step fails. What fails without any step shows in `status`.

This also exposed a duplicate: a result that was too large was a rejection, rejections are not recorded, and so the gateway's
retry of such a creation would have started a second instance. It is now a success that the gateway reports as `OUT_OF_RANGE`.

## Failed events

Triggering a timer, message or signal event preceded all steps, so its failure had no element to blame, and the task or
delivery was repeated for ever. It is now a step of the waiting element. On failure the element stores the event and closes
that wait. Leaving a message in its channel instead would lose one with TTL 0 and every signal. Keeping the wait open would
let a later message overtake the stored one. Other slot commands and start timers still only show in `status`.

## Mappings as one evaluation

Each expression had its own trial of 40,000 units, so many small mappings stayed on the event loop, and so did one that
reads a typed result, whose values charge the caller's meter. An element's mappings now share one trial, and beyond it run
together on the other thread, where the typed values never leave. Splitting a collection uses the same code. Encoding
its chunks still runs on the event loop.
