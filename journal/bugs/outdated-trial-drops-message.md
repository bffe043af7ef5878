# A timer kept the result of an outdated trial

**Found by** an independent test of the [announcements](message-without-ttl-misses-overdue-timer.md), in two forms. 0.4.0 loses both messages too.

**Symptom.** A message without a TTL was acknowledged and dropped while the timer before its wait was overdue. In one form, the timer led to a join whose other token had arrived after the timer's start. In the other, a variable had changed that only the called or the calling process read.

**Cause.** A trial was repeated only for a variable that the timer's own process reads. Its result also depends on the other tokens, and on what other processes and decisions read.

**Fix.** An instance notes that one of its timers has had a trial. While it has such a timer, a changed variable or a removed element repeats the trials of the timers inside that scope.

| Option | Outcome |
| --- | --- |
| Repeat all trials after any step | Not built. Each step of one of 80 parallel calls with a timer would run 80 trials |
| Store what a trial has read | Not built. It is exact, but needs a record of each read of a variable and of a token count |
| Repeat the trials inside the changed scope, in the same process instance, and never for a multi-instance body | The first fix. It missed a change in the caller, and the end of the last other item |
| **Count callers and bodies too, unless the timer's item has a sibling** | Chosen. Until then the step cannot end the loop, except by a completion condition or a throw. N items cost one further trial, not N²/2 |

**Cost.** None without such a timer, and no transaction if the timer ends with the step, as a task's boundary timer does. A timer with a trial that outlasts steps of its scope, such as the deadline of a whole called process, costs a further transaction per step.
If its step can end a called process or needs a trial anyway (a second test found that a call which ends at once hid that end), that includes the steps of the caller's scopes around the call. The end of an item reads the elements of an instance with such a timer, up to 256.

**Open.** While several items run, a change in the caller and the end of another item repeat no trial. That matters if the step meets the completion condition, throws to the caller, or waits in the caller's part of its own item.

**Tests.** `AnnouncedWaitTest.publicationWaitsForATimerBeforeAJoinWhoseOtherTokenFollowsItsTrial`, `variableThatOnlyTheCalledProcessReadsIsAnnounced`, `variableThatOnlyTheCallingProcessReadsIsAnnounced`,
`publicationWaitsForACalledTimerWhoseCallersOtherTokenFollowsItsTrial`, `variableThatChangesInTheCallerIsAnnounced` and `publicationWaitsForTheTimerOfTheLastItem`. `endOfAnItemRepeatsNoTrialWhileSeveralRemain` bounds the cost.
