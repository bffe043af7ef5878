# The steps behind a late timer lost its due time

[One clock per instance](../instance-clock.md) has since replaced these rules and removed their limits. The expected failures pass.

**Found by** an independent model tester of histories, with [a script](scripts/history/late-timer-loses-its-due-time.py).

**Symptom.** After an outage, a wait missed a message that had expired after its timer's due time. A buffered start message even started no instance.

**Cause.** Only the instance whose own timer fired knew the due time, and only until its first buffered message.

| Path | Fix |
| --- | --- |
| A timer start event | The new instance gets the due time |
| A buffered message, and then a date | The step's time advances to the message's match time, instead of being cleared |
| The end of a start lock's holder | Start messages count as of the step's time. The successor continues from that time, or from its message's publication if later |
| A second timer beside an older one, found by reading | It is ordered by the time from which it counts. Before, a deadline overtook an earlier date inside its sub-process. This needs the second timer's element to be loaded, which is certain up to 16 elements |

A successor also takes the count of inheriting timers. Otherwise a chain of instances with `PT0S` would lag without a bound.

**Not fixed: a thrown signal.** The waits behind a throw event count from its acknowledgement, like those behind a job. To count from the timer, the signal would have to hold the purge bound at that time until then.
That would undo [its renewal](postponed-signal-stops-purge.md), and the instance takes other inputs meanwhile, so its time would go back.

**Test.** `LateTimerTest`, also with one step per transaction. `waitBehindAThrownSignalBeginsWhenTheTimerWasDue` is expected to fail.
