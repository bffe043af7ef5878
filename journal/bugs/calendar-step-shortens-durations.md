# A step of the calendar shortened TTLs, leases and timers

## Found by

Independent model testers of client histories and of messages, with libfaketime. The cases of a wrong majority were documented limits.

## Symptom

Acknowledged messages expired, leases ended and timers fired early:

- a partition served for a while with one right and one wrong clock after an outage, and the third node returned;
- clocks that were behind, at the cluster's creation or after an outage, were corrected;
- a rolling restart made the nodes follow a brief step forward.

## Cause

A slot's offset compensated only steps back. Every step forward beyond that offset counted as elapsed time, also for durations that had begun a second before.

## Fix

One rule in `PartitionClock`: only the start of a term counts a step as downtime. Every later step goes into the offsets, which may be negative.

- Without agreement, a new leader starts from the latest time that a majority of clocks has reached. Beside a clock that is ahead, that is the right time.
- The header records whether a majority has confirmed its time. Otherwise the next leader would take its predecessor's lag for downtime. The first version
  checked that only if the clocks agreed, which an independent model tester of clocks found.
- A negative offset would make date timers late by the whole error, which is why an earlier design had rejected it. `DateTimerReview` now reads each affected slot's
  timers once, and the offset itself records which slots remain. A second index in calendar time would have needed a migration of all stored timers.
- The gateway's lease ledger assumed that no slot's time is behind the calendar.

Wrong guess: that a rolling restart always changes the majority within a term. With kills, the simulator had the second node return before the election had ended.
A voter whose clock shows an ordinary failover since the stored time now limits the downtime.

An independent model tester of clocks then found that one machine which resumes from its last saved time removed a whole outage from all durations. Vote responses now say
whether the process has known a leader, and only such a clock can limit the downtime. Its uptime would not do: a wrong clock misplaces the start. That version still trusted a voter that had not answered. Another such tester showed
that its sample can come from another group's vote, or from a heartbeat that waited through the outage in a paused node's socket (`heartbeatThatWaitedThroughAnOutageDoesNotLimitIt`).
The voter must now have answered in this election. If two restarted nodes elect a leader before the third answers, a step that both have followed counts as downtime.
[Two more ways](slow-clock-cancels-outage.md) for one slow clock to remove an outage were found later.

## Cost

A duration that began before an outage that the clocks could not confirm lasts longer by that outage. A clock that is a few seconds behind can lengthen running
durations by its error at each failover of an idle partition. Each absorbed step costs one read of the partition's timers and their instances.

## Not fixed

This describes release 0.3.0. [The machines' uptimes](../verified-downtime.md) have since separated the two histories.

After a full stop, a majority that is ahead cannot be told from downtime: every node has the same disk and reads the same clocks in both cases. What was due is lost.

A message that outlived such an error ends early by its size, and no rule can give it the right expiry. Take a TTL of 120 s and two histories:

| History | First restart | Second restart | When the clocks show 117 s |
| --- | --- | --- | --- |
| Forward error | At once, with clocks 60 s ahead | The clocks are corrected | The message is 117 s old, and must correlate |
| Backward error | After 60 s, with right clocks | The clocks are 60 s behind | It is 177 s old, and must not |

Every node has the same disk and reads the same clocks in both, so one of the answers is wrong. An attempt that let slot time go back with the calendar confirmed it:
`messageThatOutlivesAForwardErrorAtAFullRestartKeepsItsTimeToLive` passed, and `backwardErrorAfterAFullOutageDoesNotProlongATimeToLive` failed, as did six other cases.
Extending only the earlier messages would spare those six, and remains wrong in the second history. It was not built, because it must also change each expiry bound in pages, cursors and commands.

Timers take the later end, because a late timer is no wrong answer. So do [leases and backoffs](full-start-ends-leases.md).

## Tests

`ClockErrorTest`: `outageBesideOneWrongClockDoesNotShortenLaterDurations`, `outageBesideOneClockThatIsAheadLeavesTheCalendarRight`, `newLeaderDoesNotCountTheLagOfItsPredecessorAsDowntime`,
`correctionOfClocksThatWereBehindAfterAnOutageDoesNotRepeatTheOutage` and `rollingRestartThatFollowsAForwardStepShortensNoDuration` failed before the fix.
So did `fullOutageCountsAlthoughOneClockResumesFromItsStop` before its fix. `messageThatOutlivesAForwardErrorAtAFullRestartKeepsItsTimeToLive` is expected to fail.
