# A failed event was dropped when its element ended

**Found by** reading the code; an independent model tester of messages reproduced it.

**Symptom.** A message whose trigger had raised an incident counted as consumed. When the task's job was completed, the incident and the message were gone.

**Cause.** The element stored the event, and ending its waits deleted the event with them.

**Fix.** The event came first, so nothing that follows may end its element. A completion is recorded and waits for the incident. A later
interrupting event or error queues behind the failed event. A failed interrupting event closes the waits that it would have
ended, so that no further message is consumed for nothing. Only the end of an enclosing scope drops the event, as it would end the event's token.

**Cost.** Such an element waits for an operator, where it used to continue.

**Test.** `FailedEventTest`: `keepsAFailedMessageWhenItsElementCompletes`, `failedMessagePrecedesALaterInterruption` and
`keepsTheFailedStartOfAnEventSubProcessWhenItsScopeIsTerminated`.
