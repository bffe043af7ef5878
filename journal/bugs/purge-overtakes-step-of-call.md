# The purge deleted a message during a long step that a call began

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** The wait behind a step of 30 s took a newer message, because the older one was gone.

**Cause.** Only [a timer's step](purge-overtakes-timer.md) held the purge bound.

**Fix.** Any step whose next transaction is due 500 ms after its logical time gets the marker of a timer's step, which then holds only the purge bound. Until then, the task that continues it does.

**Cost.** A put and a delete per long step in a process that catches messages. Expired messages stay on disk until its end.

**Test.** `PurgeBoundTest.expiredMessageIsRetainedDuringTheStepOfACall`.
