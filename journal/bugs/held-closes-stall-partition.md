# One instance's buffered messages stalled its partition

**Found by** an independent test of 0.4.0.

**Symptom.** An instance with 6,000 waits, each with a boundary event and a buffered message, delayed unrelated keys by up to 9.6 s.

**Cause.** Each message ended a boundary event's drained subscription, whose close stayed in the instance's record until it settled. Every command parsed and rewrote that list.

**Fix.** A close is held so that no client sees a part of a step. No client has seen a subscription that was opened since the instance was last settled, so the existing limit of 64 now covers those too.
Storing closes in records of their own was rejected: their release would outlast the instance, and each answer for an unknown subscription would need a read.

**Result.** On one node of a busy machine, 12,500 waits took 9.8 s, and 50,000 took 26.9 and 21.8 s. Unrelated keys waited at most 0.9, 1.6 and 0.9 s.

**Cost.** One attribute of the instance is set and cleared per step that begins a wait.

**Test.** `ManyWaitsTest.bufferedMessagesThatEndBoundaryWaitsCostLinearWork`.
