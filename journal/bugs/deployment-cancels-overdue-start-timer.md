# A deployment cancelled an overdue start timer

**Found by** an independent model tester, from reading the code.

**Symptom.** A start timer became due during an outage or a backlog. If a changed version was installed before it fired, that occurrence started no instance.

**Cause.** The replacement of a process's timers cancelled all of them, whatever their due times.

**Fix.** The record of the latest version stores when the partition installed it. The replacement first fires the timers that were due by then, and counts them for a later restoration.
Comparing with the time of the replacement was rejected. A leader change can delay it, so a timer that became due after the acknowledged deployment would fire.

**Cost.** One optional field, which earlier builds ignore. Without it, nothing fires.

**Limits.** A deleted version does not fire. If the slot moves before the replacement, the installation by the target counts. [A second deployment now waits](restored-start-event-drops-message.md) for the replacement.

**Test.** `StartTimerTest`.
