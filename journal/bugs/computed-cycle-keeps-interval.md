# A cycle that was computed from now() repeated its first interval

**Found by** a model tester who replayed a customer's model from Camunda's tracker.

**Symptom.** `=cycle(nextMonthlyDate - now())`, deployed an hour before that date, started an instance every hour. A non-interrupting boundary event did the same.

**Cause.** The expression was evaluated once, and the timer kept the resulting text.

| Option | Verdict |
| --- | --- |
| Refuse such a model | Deployed ones stay wrong |
| Evaluate every cycle after each firing | `"R/" + string(now() + duration("PT1H")) + "/P1D"` would fire hourly, and a changed variable would change a running cycle. Camunda documents one evaluation |
| Keep the old grid if the new text is equal | A timer that is always equally late computes an equal interval each time, and would then fire before its date and again at it |
| **Evaluate again if the expression reads the clock and its cycle has no dates** | Chosen |

The evaluation happens at least 1 ms after the due time, or `if now() <= date` would give a zero interval and end the cycle.
`null` and an interval that is not positive end the cycle: an incident for a date that has simply passed could not be resolved, and would hold the activity.

**Test.** `ComputedCycleTest`, for start and boundary events.
