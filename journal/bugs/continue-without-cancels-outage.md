# After `continue-without`, a partition's time lacked the outage

**Found by** an independent model tester of the core, with [two](scripts/core/continue-without-cancels-outage.py) [scripts](scripts/core/continue-without-fires-date-early.py).

**Symptom.** After an outage of 52 s, `now()` was 52 s behind, timers were that late, and a message outlived its TTL. A date computed from `now()` fired early when a peer returned.

**Cause.** Downtime counts as far as a majority of all members' clocks shows it. The only voter of three is no such majority.

**Fix.** Downtime also counts as far as two sources show it: the remaining voters' wall clocks, and the leader's monotonic clock since its replica last received data.
The stored time is no later than that data, so a wall clock that is ahead adds nothing.

**Rejected.** Counting only the voters' wall clocks. One clock that is ahead would then end every TTL.

**Failed first.** The first version counted the survivor's pauses too. A tester of the fix showed that [a jump of its clock source](scripts/core/clock-jump-in-outage-ends-durations.py) then ended all durations,
and that [one pause counted twice](scripts/core/pause-at-survivor-start-counts-twice.py). The replica now adds up only intervals of at most 2 s between its ticks.

**Open.** A pause of the survivor, and the time before its own restart, have no second source, and do not count.
With an `election-timeout` of 18 s or more, [every tick looks like a pause](scripts/core/long-election-timeout-cancels-outage.py), and nothing counts.

**Later.** The only voter now trusts its own clock, as a one-node cluster does, and [its machine's uptime](../verified-downtime.md) measures the outage. That closed the open cases, and replaced this fix.

**Test.** `SurvivorTimeTest`.
