# A message without a TTL misses the wait behind an overdue timer (open)

**Found by** an independent test of 0.4.0. It was [known](publication-overtakes-timer.md) before.

**Symptom.** The leader of 20 instances paused just before their timers were due. Messages with TTL 0 for keys in another partition were acknowledged 1 s later, and all 20 instances waited for ever.

**Cause.** The key's slot cannot know that an unavailable partition has an overdue timer whose step will compute this key. Its state and inputs are the same as if the instance did not exist. It has three choices.

| Choice | Outcome |
| --- | --- |
| Wait for all partitions | [Built earlier](publication-overtakes-timer.md#messages). One partition without a leader stops every such publication, and TTL 0 is the default of REST |
| Answer, and keep the message for a wait whose timer was due 500 ms before | Built now, in the commit "Begin waits at committed times, and order a root instance's messages". The case passes, but seed 156 of 300 of `HeldEffectSimulationTest.passesSeeds` fails |
| **Answer, and drop it** | The history is valid: the publication precedes a late timer. The message is lost to that wait |

**Why keeping it cannot be repaired.** In seed 156, the message was acknowledged, and a search by key then found no waiting instance. The instance later took the message and waited for that key again.
A message without a TTL takes effect before its answer, so the search should have found that second wait. No order of the calls explains both.
The second wait can have any key, so every search and correlation in the cluster would have to wait for the unavailable partition, which is the first choice again.

So without knowing the key in advance, a fix must either stop calls in healthy partitions, or give up the promise that later calls see all waits of an acknowledged step. The attempt is reverted.

**Test.** `TimerOrderTest.publicationWithoutTtlReachesTheWaitThatAnOverdueTimerBegins` is expected to fail.

**Left to try.** An independent test objected to the conclusion. It holds only for a key that cannot be known in advance, and the instance's partition was available when it armed the timer. This proposal is not built:

- When a timer is armed, or an input changes the instance, evaluate the timer's step as a trial. Register the name, key and due time in each key's slot, under the subscription barrier.
- A publication without a TTL waits only for an overdue registration of its own name and key, as it does for a subscriber in an unavailable partition. That partition's variables cannot change meanwhile.
- If the trial reads the clock, a random number or another slot's buffered messages, register only the name, with all partitions; for a computed name, all names. Only this fallback delays unrelated keys.

It would cost one cross-slot command per such timer and change of key.
