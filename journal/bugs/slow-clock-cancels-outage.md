# One slow clock removed a full outage from some partitions

- **Found by** an independent model tester of the core, with `scripts/core/slow-clock-cancels-outage-of-some-partitions.py`.
- **Symptom.** All nodes stopped for 65 s, and one clock resumed from its stop. In up to 13 of 48 partitions, messages with a TTL of 60 s still correlated.

| Cause | Fix | Test in `ClockErrorTest` |
| --- | --- | --- |
| The first term after the start ended before it stored a time. The restarted node had then known a leader, so its clock was allowed to limit the downtime | The header stores the term beside the time. A clock limits the downtime only if its process knew a leader up to that term | `fullOutageCountsBesideASlowClockAfterATermThatStoredNoTime` |
| The slow node was elected before the third voter's clock had reached it. Its own clock matched the stored time, so it started at once | Without agreement, a leader waits up to 2 s, unless a clock that has run since the stored time shows an ordinary failover | `fullOutageCountsInEveryPartitionBesideASlowLinkAndASlowClock` |

- **Wrong guess.** That the script and the test with the slow link had one cause. Logging showed only the first in the script, and only the second in the test.
- **Rejected.** Adding the outage when the agreement arrives: durations may have begun by then, and would end early.
- **Cost.** About 3 bytes per log entry. After an outage, a partition whose running voters disagree on the time starts after 2 s instead of 0.2 s.
  A voter that answers later still leaves the outage uncounted, as [the manual](../../docs/time.md) says.
- **Side effect.** The larger header changed the run of `LoadTrafficTest.fewEnvelopesCarryOnlyJobDemand`, which then counted 784 envelopes for 718 jobs and failed.
  Its bound had held by chance: before this fix it held with seeds 1 and 2, by 4% or less, and not with seed 3.
