# What real clients found

The engine and the gateway had passed their own tests. The tests in `cli` were then written from Zeebe's documented
behaviour and its users' complaints, and run with unmodified clients against node processes.

## One call, endless instances

`@camunda8/sdk` retries `DEADLINE_EXCEEDED` without limit, also for a creation with result whose instance is merely
slow. One call with a 1 s timeout had created 5 instances after 9 s.

| Option | Verdict |
| --- | --- |
| Keep Zeebe's status | Duplicates shipments with default settings |
| `INTERNAL` for every client | Breaks Java code that catches `DEADLINE_EXCEEDED` |
| `INTERNAL` if the user agent is `grpc-node-js` | Chosen. It also affects `zeebe-node`, which did not need it |

## Keyless message starts shared one slot

A message belongs to the slot of its key's hash, and started its instance there: 20 of 20 instances with an empty key
were in slot 0, which no resize can split. Sending such messages to random slots would break duplicate detection and
subscriptions with an empty key. Instead the message stays, and the start travels through the outbox like a thrown signal,
with the same exactly-once record. It costs a second commit. `/messages/correlation` must name the instance, so it still
starts it in place. The publications themselves still pass through one partition.

## Order across message names

With `b` published before `a` and both buffered, an event-based gateway took `a`, the first in the model. A queued
match now yields to another in the same slot that has an older message. Across slots there is no common order to use.

## Silent failures

- A subscription with a key over 1,024 bytes waited for ever, because no such message can be published. It is now an incident.
- In the C locale, the JVM replaced the non-ASCII bytes of a correlation key on the command line. That is now refused.

## Wrong guesses

- `19.90` came back as `19.9`. The Java client had rounded it before sending; the command line and plain HTTP get every digit.
- Unbounded recursion through a FEEL context entry was expected to hit the cost limit. It evaluates to `null` at once.

## Not fixed

Reading an instance whose tokens multiply without end took up to 5.5 s on an overloaded machine, and delayed other
requests of its slot by up to 0.5 s. The read probably repeats after each cache miss while the elements change. A plain endless
loop and a 100,000-way fan-out delayed instances in their own slot by at most 66 and 254 ms, in one run each.
