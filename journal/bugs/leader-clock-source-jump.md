# A jump of the leader's clock source ended all durations

- **Found by** an independent model tester of client histories, with `scripts/history/leader-clock-jump-expires-messages.py`.
- **Symptom.** The leader's system clock and monotonic clock jumped by 2 hours together. Its messages expired, its timers fired and its leases ended.
- **Cause.** The jump aged out the other voters' samples, and without them the partition's time followed the monotonic clock by any amount.
- **Fix.** A gap of more than 2 s between two readings counts only as far as a majority of clocks shows it. Until then the partition runs no command
  and takes no slot, so that no duration begins at a time that is then corrected.
- **Rejected.** Ignoring every gap: a pause or suspension of all nodes would prolong each TTL. Deciding by the first samples: they may have waited through a pause.
- **Cost.** After a stall of more than 2 s, a partition waits for its voters' next heartbeats. If they do not confirm the gap, it waits 2.5 s.
  Beside a slow clock and a stopped voter, such a stall no longer counts toward durations.
- **Limit.** A jump of up to 2 s still counts, as does any jump on a partition's only voter.
- **Test.** `ClockErrorTest.stepOfTheLeadersClockSourceShortensNoDuration`.
- **A changed test.** `RecoveryTest.leaderThatIsDeposedDuringItsEngineStartRunsNoEngine` requires that one of its 13 stalls, after 0 to 3 ms, follows an engine's start.
  Starts take 1.4 to 3.5 ms, so that held by chance, and ended with the new order of events. It keeps those stalls and adds 8 more, up to 5 ms.
