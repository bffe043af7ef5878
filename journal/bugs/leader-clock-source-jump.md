# A jump of the leader's clock source ended all durations

- **Found by** an independent model tester of client histories, with `scripts/history/leader-clock-jump-expires-messages.py`.
- **Symptom.** The leader's system clock and monotonic clock jumped by 2 hours together. Its messages expired, its timers fired and its leases ended.
- **Cause.** The jump aged out the other voters' samples, and without them the partition's time followed the monotonic clock by any amount.
- **Fix.** A gap of more than 2 s between two readings counts only as far as a majority of clocks shows it. Until then the partition runs no command
  and takes no slot, so that no duration begins at a time that is then corrected.
- **Rejected.** Ignoring every gap: a pause or suspension of all nodes would prolong each TTL. Deciding by the first samples: they may have waited through a pause.
- **Cost.** After a stall of more than 2 s, a partition waits for its voters' next heartbeats. If they do not confirm the gap, it waits 2.5 s.
  Beside a slow clock and a stopped voter, such a stall no longer counts toward durations.
- **Limit.** A jump of up to 2 s still ends the durations that it passes. Any jump counts on a partition's only voter.
- **Attempts at smaller jumps,** both built in the simulator and not kept. The table has the time at which a timer of 10 s fired, on 3 nodes.

  | Jump, and when | Today | A: the leader's clock counts only up to the samples' upper bound | B: A, and a wait of 250 ms after each gap of over 200 ms |
  | --- | --- | --- | --- |
  | 900 ms at 1 s | 9.11 s | 10.01 s | 10.02 s |
  | 900 ms at 9.4 s | 9.41 s | 9.41 s | 10.02 s |
  | 1,900 ms at 8.4 s | 8.41 s | 8.41 s | 10.02 s |
  | 150 ms at 9.9 s | not run | not run | 9.91 s |

  A passes the test that is expected to fail, and the other tests of clocks. But it moves the error: the upper bound grows with the round trip, so under a leader that is steadily ahead, each slow link advances the time.
  That was about 200 ms for a delay of 200 ms, inferred from the responses' times. A steady lead does no harm today. B only lowers the threshold, and lengthens every stall of an overloaded leader.
  Until its next sample, a leader reads the same clocks after a jump as after a pause, so no threshold closes this: that takes a round trip before each timer.
- **Fix for smaller jumps.** The time continues by the monotonic clock, clamped to the times that a majority has certainly reached and has certainly not passed. After a jump it stands still until the others have caught up.
  That has A's gain without its error, since a wider bound moves nothing. A step of the leader's system clock alone, as by a time service, no longer counts at all.
  - A missing sample counts as late for the upper bound. Otherwise the time would follow one slow clock while another voter is down, and jump at its return.
  - The agreed time still applies within 100 ms of the clamped one, so synchronized clocks give the same times as before, without the samples' rounding.
  - **Cost.** A leader reads all bounds, with one `adjtimex`, at most every 100 ms per partition. While its clock is over 100 ms from that time, it does so for each run of commands.
    A term still starts at the clock of a leader that is up to 1 s ahead. The time then stands still for that long, so durations that begin meanwhile are late by up to that lead.
  - **Tests.** `UndetectedClockErrorTest.smallJumpOfTheLeadersClockSourceShortensNoDuration` and `smallStepOfTheLeadersSystemClockShortensNoDuration` fail without it.
    `smallJumpOfTheLeadersClockSourceFiresNoTimerThatItPasses` is expected to fail.
- **Test.** `ClockErrorTest.stepOfTheLeadersClockSourceShortensNoDuration`.
- **A changed test.** `RecoveryTest.leaderThatIsDeposedDuringItsEngineStartRunsNoEngine` requires that one of its 13 stalls, after 0 to 3 ms, follows an engine's start.
  Starts take 1.4 to 3.5 ms, so that held by chance, and ended with the new order of events. It keeps those stalls and adds 8 more, up to 5 ms.
