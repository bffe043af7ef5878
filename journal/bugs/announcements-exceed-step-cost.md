# The limits of a step failed a task with announcements, and cut a trial short

**Found by** an independent test of the [announcements](message-without-ttl-misses-overdue-timer.md). They caused the first case; 0.4.0 loses the second message too.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A task with three timers before costly keys got an incident instead of a job | The announced keys were charged to the step that started the timers | They share a second set of the step's limits. A timer whose keys exceed it gets a trial, which has a transaction of its own |
| A script that summed 3,000 numbers hid the wait behind it, and a message without a TTL was dropped in an outage | The script spent the trial's budget of 1,500 simple steps | A trial's expressions do not count toward that budget, up to the limit of one step |
| A finite loop around such a timer got the incident of a runaway cycle, as a second test found | The keys also counted toward the cycle's work | They no longer do. Each round still evaluates them, so the loop stays slow, and an endless one is stopped later |

| Option, none measured | Outcome |
| --- | --- |
| A limit per timer or per key | One change of a variable evaluates the keys of up to 256 elements, so its transaction could take seconds |
| A budget of 30,000 steps for each trial | A large multi-instance or an endless cycle behind a timer would cost 20 times as much at each start |

**Cost.** A step that starts timers, and a trial, can each take one more step's limit, about 50 ms. A timer's start with keys to announce allocates three small objects.

**Open.** A trial still ends after 1,500 simple steps, or when its expressions together exceed that and one step's limit.
A timer whose keys exceed the limit keeps its trial's branch when only a variable of a condition changes, because nothing stored marks such a timer. `changedRouteAmongKeysBeyondTheLimitIsAnnounced` is expected to fail, as is `loopEvaluatesNoKeyBehindATimerThatEndsInItsRound` for the slow loop.

**Tests.** `AnnouncementCostTest`.
