# A broadcast or an instance's end was answered during the cycle that it began

The endless mode that this describes has been [replaced by an incident](../instance-clock.md#rules). Its expected failures pass, and its scripts assume the old mode.

**Found by** the fix of [finite work](finite-work-counted-as-endless.md), which left both as expected failures.

**Symptom.** A cycle of 40,500 repetitions counted as endless before its end. The broadcast that began it was answered then, and so was the call that ended the predecessor of its instance. The next message without a TTL was lost.

**Cause.** Neither call could wait without a bound, so neither waited at all. Publications had since got [a bound of 5 s](endless-loop-blocks-messages.md).

**Fix.** That bound applies to all three. A successor stays unsettled during those seconds, while its loop continues, so no search or job shows it before its predecessor has ended.
A signal waits only for a loop that a signal or an unconfirmed start began, which one new bit of the agenda records. Stored loops lack it, and behave as before.

| Option | Outcome |
| --- | --- |
| A signal waits for any recent loop | A loop that a message began delayed unrelated broadcasts, and `LongCycleTest` failed |
| A successor's loop counts as endless only after 5 s | Not built. It would run unpaced until then, and the count would depend on the machine |

**What remains.** A cycle that outlasts 5 s is still acknowledged early. No design for that was built:

| Design | Problem |
| --- | --- |
| Confirm the message, but answer with a timeout | The channel never learns of the loop's end. A repeat with the idempotency key would either succeed early, or fail until the key expires and then publish again |
| The instance reports the loop's end to the channel | It needs a new stored record on both sides and a new command between slots. A feed's ordered results, and the 256 pending signals of a name, would again wait for an endless loop |

**Cost.** A signal that begins an endless loop is answered after 5 s. An endless successor delays the call that ended its predecessor, and searches and start messages of its key, by 5 s.

**Test.** `LongCycleTest` and `scripts/bpmn/long-cycle-of-signal-or-successor.py`.
