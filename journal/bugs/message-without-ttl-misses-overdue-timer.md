# A message without a TTL missed the wait behind an overdue timer

**Found by** an independent test of 0.4.0. It was [known](publication-overtakes-timer.md) before.

**Symptom.** The leader of 20 instances paused just before their timers were due. Messages with TTL 0 for keys in another partition were acknowledged 1 s later, and all 20 instances waited for ever.

**Cause.** The key's slot cannot know that an unavailable partition has an overdue timer whose step will compute this key. Its state and inputs are the same as if the instance did not exist. Without further knowledge it has three choices.

| Choice | Outcome |
| --- | --- |
| Wait for all partitions | [Built earlier](publication-overtakes-timer.md#messages). One partition without a leader stops every such publication, and TTL 0 is the default of REST |
| Answer, and keep the message for a wait whose timer was due 500 ms before | Built now, in the commit "Begin waits at committed times, and order a root instance's messages". The case passes, but seed 156 of 300 of `HeldEffectSimulationTest.passesSeeds` fails |
| Answer, and drop it | The history is valid: the publication precedes a late timer. The message is lost to that wait |

**Why keeping it cannot be repaired.** In seed 156, the message was acknowledged, and a search by key then found no waiting instance. The instance later took the message and waited for that key again.
A message without a TTL takes effect before its answer, so the search should have found that second wait. No order of the calls explains both.
The second wait can have any key, so every search and correlation in the cluster would have to wait for the unavailable partition, which is the first choice again.

So without knowing the key in advance, a fix must either stop calls in healthy partitions, or give up the promise that later calls see all waits of an acknowledged step. That attempt is reverted.

**Fix: announce the key.** An independent test objected that the instance's partition was available when it started the timer.
`NextMessageWaits` now lists the messages that a timer's step can reach, and the timer's start evaluates their names and keys. For each key other than the placement key, the timer subscribes to a reserved channel of that name and key, with its due time as the start of the wait.
A publication without a TTL is held while that channel's first subscriber is due. The close of a subscription already leaves only once the step's own waits are registered.

| Option | Outcome |
| --- | --- |
| Run the timer's step as a trial, after each change of its instance | Not built. It also finds computed keys. But a transaction has no savepoint, so the trial would follow the answer and leave a gap, and it doubles the work of each input |
| The signal barrier, only for names that can follow a timer | Not built. It is exact, but one partition without a leader stops all keys of such a name, and a loop over a wait with a timeout is such a model |
| Hold the timer's start until its announcements are registered | Built first. It leaves no gap after the answer, but an instance that only waits for a timer then stops with the key's partition: a case each of `PurgeBoundTest` and `SignalAfterTimerTest` failed |
| **Evaluate the keys at the timer's start, and wait for nothing** | Chosen |

**Cost.** Each start of such a timer evaluates those keys, and a publication without a TTL looks for one more channel. For another key, the timer costs an open and a close.
The placement key costs no command, and neither does a loop back to the wait that the timer interrupts. A wrong guess only delays a publication until the timer has fired.

## Keys that the step computes

The model does not show a key that a script, a decision, a mapping or a multi-instance assigns in the step, or a wait in a called or calling process.

| Option | Outcome |
| --- | --- |
| Announce the name alone, in one slot | Not built. Each publication of that name would ask that slot, and stop with it |
| Announce the name to all slots | Not built. It is 16,384 commands per timer, or state per partition that a move must split. One overdue timer would stop all keys of the name |
| The signal barrier, for the names behind such steps | Not built. It is exact, but one input mapping in one model would make each such publication wait for all partitions |
| Evaluate the assignments along all paths | Not built. It is a second interpreter, and cannot follow a loop or a call |
| **A trial, only for those timers** | Chosen. I had rejected it because it follows the answer, but so does each announcement's arrival |

`NextMessageWaits` reports whether a step can assign a variable of its waits, call a process or end its own. Such a timer's start schedules a task, which runs the step and the timers that follow at once, discards the effects, and announces the waits that it found.
A timer that is due at once takes the announcements of the timer before it. My first version lacked that, and released the publication between the two.

A changed variable or a migration repeats the announcements, and so does a date that a step of the calendar has moved. The search also passes the inclusive joins that the step can release. A tester had found the last two by reading; both lost the message.

An independent test found that each change queued a trial of its own, which delayed timers by minutes. A timer now has at most one pending. It also found that a compensation needs a trial.

**Cost.** Such a timer takes a further transaction at its start, and after each change of a variable that its process reads. Every other write of a variable compares the old value, and a changed one is looked up in a set.

## Open

| The wait is not announced if | Why that stays | Expected failure in `UnannouncedWaitTest` |
| --- | --- | --- |
| The outage begins while the announcement or its trial is on its way | Holding the answer for it is the third option above | `...WhoseAnnouncementIsLostInTheOutage`, in `AnnouncedWaitTest` |
| Its timer starts the instance | An announcement is a subscription of an element. One without an instance needs a new record | `...ForAStartTimer` |
| Its timer began below feature level 5 | Nothing marks such a timer, so the finalization would have to rewrite every instance | `...FromThePreviousFeatureLevel` |
| It follows a buffered message | The trial cannot read another slot. The model's search could pass every wait, but each timer would then announce all later waits of its process, which is quadratic in a chain with timeouts, and the message may set the key | `...WhoseStepTakesABufferedMessage` |
| Its key depends on the due time | The step reads the real time of its firing, which the outage decides | `...DependsOnTheDueTime` |
| Its key follows two overdue timers | A trial could fire the earlier timers too. For N items that is N²/2 firings, and each timer would also announce the waits of all earlier ones | `...FollowsTwoOverdueTimers` |
| A called process is deployed later | No index leads from a process id to the timers that may call it | `...DeployedAfterTheTrial` |
| Its key is computed after more than one transaction's work and [one step's expressions](announcements-exceed-step-cost.md) | A trial's effects are discarded, so it cannot continue | `...FollowsSeveralTransactionsOfWork` |
| Its key is computed behind a signal throw event | The token continues only with the acknowledgement, a later input. The announcement ends before that, with the timer's step | `...ComputedBehindASignal` |
| A variable or a token changes in an instance with over 256 elements | Each change would read all elements | `variableThatChangesInALargeInstance...` |
| A calling process or another item changes while several items of its multi-instance run | Each item's end would [repeat the trials of all](outdated-trial-drops-message.md) | `...MeetsTheCompletionConditionAfterAnotherItem` |

Of these remedies, only the first was built; the others are argued from the code.
In each case the key's slot has the same inputs as without the instance, so only the first choice above could close it.
The channel's queue also sorts only within 16 subscribers of either end, so among more timers of one key with mixed durations, one can count as due later.

**Tests.** `AnnouncedWaitTest` and `TimerOrderTest.publicationWithoutTtlReachesTheWaitThatAnOverdueTimerBegins`.
