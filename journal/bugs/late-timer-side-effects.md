# Three side effects of the rules for late timers (open)

**Found by** an independent model tester of those rules.

- Each overdue timer before another slot's buffered message waits for a resend: `scripts/history/overdue-timers-stall-buffered-message.py`. Forty took 20 s.
- A past date behind a punctual timer counts as late, so the barrier postpones signals by 500 ms: `scripts/history/past-dates-postpone-signals.py`.
- With several keys, `TimerSteps.recordMessage` can move a wait's start backwards. In a test of the engine, an expired start message then started a successor.

**Attempt.** Repeating the delivery after each timer, repeating the barrier's round, and counting a successor from its predecessor's latest message each passed a test of its own.
The engine's whole suite did not finish with them, so they are not included, and neither are their tests. The rules stay, because without them deadlines and messages were lost.
