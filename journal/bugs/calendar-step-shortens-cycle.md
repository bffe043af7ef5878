# A calendar step shortened an interval of a timer cycle

**Found by** an independent model tester of the core.

**Symptom.** After the nodes had followed a step of 55 s, one interval of `R/PT60S` lasted 5 s.

**Cause.** The next occurrence counted from the previous due time in the calendar before the step, and was compared with the calendar after it.

**Fix.** A cycle without dates counts from its previous due time in slot time, like any duration. This covers start timers too.

**Cost.** None.

**Test.** `TimerOrderTest.calendarStepShortensNoIntervalOfACycle`.
