# A message that was sent after a deadline cancelled its overdue timer

[One clock per instance](../instance-clock.md) has since replaced these rules and removed their limits. The expected failures pass.

**Found by** an independent model tester of histories, with [a script](scripts/history/message-overtakes-overdue-deadline.py).

**Symptom.** A sub-process has a deadline, and contains an earlier timer and a wait. A pause covered both timers. Up to 16 of 20 instances took a message that was sent 3 s after the deadline.

**Cause.** The message was buffered before the first timer fired. Only live deliveries yielded to overdue timers.

**Fix.** A buffered delivery carries its publication time. Before applying it, the instance fires its timers that were due earlier, as it takes its deferred steps. If one ends the wait, the message stays buffered.
For a key in another slot, the timer must precede the publication by over 500 ms, both by the two clocks and by the message's age. A wrong clock alone, or a slow delivery alone, therefore never lets a timer pass an earlier message.

**Rejected.** Sending every publication through `PublicationGate` would cover only the main key, and would make messages with a TTL wait for long steps.

**Limits.** The message still comes first in three cases, in which the timer could overtake something earlier: the instance is also taking the buffered messages of another key, which may be older than the timer;
an input is held that arrived before the due time; or the instance has over 256 elements, so that its earlier timers are unknown.

**Cost.** One stored field per message of a buffered delivery. Older deliveries lack it, and fire no timer.

**Test.** `LateTimerTest`. `timerPrecedesALaterMessageWhileAnotherKeyIsUndrained` is expected to fail.
