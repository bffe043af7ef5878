# Moving a compensation throw event to its handler ended the instance

- **Found by** an independent test of the fixes.
- **Symptom.** With the inferred ancestor, the instance ended after the handler, without the steps behind the event.
- **Cause.** The move terminated the event, so the handler ran beside it, and a handler has no outgoing flow.
- **Fix.** A move from such an event into a handler that does not contain it is refused, with any ancestor.
- **Test.** `ModificationTest.runningCompensationCannotRepeatWithoutItsHandlers`.
