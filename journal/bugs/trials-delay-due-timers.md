# The trials of distant timers delayed due timers and signals

**Found by** an independent test of the [announcements](message-without-ttl-misses-overdue-timer.md), which caused it.

**Symptom.** 3,000 instances had a timer of 30 days before a costly script and a call. After their creation, another process's timer of 0.2 s did not fire for 35 s, and a broadcast timed out.

**Cause.** A trial was an entry of the due-time index that was due at once. Timers run in that index's order, and a signal waits for all of its due entries.

**Fix.** Trials run from a queue of their own on the heap. The entry remains for a trial that this queue loses, and is due within a second. It then only queues the trial again, and moves to half of the timer's remaining time, until the last 10 s.
At first it was due only at that half. A tester saw by reading that any change of leader could then leave a wait unannounced for days.
The script's timers now fire within 0.4 s, and its broadcast takes 0.1 s.
My first version made the entry due at once if its instance had deferred steps, and a second test showed the bug again with 3,000 items of one instance. Such a trial is now held, and then queued again.

| Option | Outcome |
| --- | --- |
| Run a trial only shortly before its timer is due | Not built. It saves most trials, but a longer outage would lose the message, and nearer timers would keep the bug |
| Postpone trials by the pauses of costly steps | Not built. A trial's cost is known only afterwards, and trials just below that threshold would keep the bug |
| **A separate queue** | Chosen |

**Cost.** A trial that has been pending for over a second at a change of leader or a move of its slot, or beyond 100,000 in a partition, announces its waits only after half of the remaining time. If its instance ends first, its entry stays until then.
Trials still take no pauses: a backlog uses the event loop's spare time, 16 at a time between other work.

**Tests.** `AnnouncedWaitTest.backlogOfTrialsDelaysNoTimer` and `trialThatARestartHasLostRunsAfterASecond`.
