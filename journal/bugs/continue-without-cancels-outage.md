# After `continue-without`, a partition's time lacked the outage

**Found by** an independent model tester of the core, with [two](scripts/core/continue-without-cancels-outage.py) [scripts](scripts/core/continue-without-fires-date-early.py).

**Symptom.** After an outage of 52 s, `now()` was 52 s behind, timers were that late, and a message outlived its TTL. A date computed from `now()` fired early when a peer returned.

**Cause.** Downtime counts as far as a majority of all members' clocks shows it. The only voter of three is no such majority.

**Fix.** Downtime also counts as far as two sources show it: the remaining voters' wall clocks, and the leader's monotonic clock since its replica last received data.
The stored time is no later than that data, so a wall clock that is ahead adds nothing. A later pause counts in the same way.

**Rejected.** Counting only the voters' wall clocks. One clock that is ahead would then end every TTL.

**Open.** The time before the survivor's own restart has no second source, and does not count.

**Cost.** A jump of the only voter's monotonic clock now counts as a pause, as it does with one replica.

**Test.** `SurvivorTimeTest`; the restart is an expected failure.
