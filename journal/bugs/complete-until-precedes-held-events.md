# `completeUntil` passed changes that the index lacked

**Found by** an independent test of 302ab78a9. No release has it.

**Symptom.** Without any fault, 21 of 51 values of `completeUntil` later gained instances with an earlier `startDate`. A client that reads the index in windows missed those for good.

**Cause.** That commit kept a step's events in its instance until other slots had confirmed the step. They kept their times, and the checkpoints passed them.

| Option | Outcome |
| --- | --- |
| Give the events the time of their release | Not built. `startDate` and the creation times come from the engine's state, so they would stay early, or differ from the engine's answers |
| Hold `completeUntil` at the oldest held event | Not built. It needs a stored index of those instances that survives failovers and moves, and a new time in the stream |
| **Hold no events** | Chosen |

**Cost.** [Events show an unconfirmed step](events-show-unconfirmed-step.md) again, as in 0.4.0. That is the smaller bug: no event is missed, and it is documented.

**Test.** `ListedRecordTest.writesNoEventLaterThanItsTime`.
