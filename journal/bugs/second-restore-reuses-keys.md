# The restore of a restored cluster reused keys

**Found by** the author of the backups, by reading. It was a documented limit, against the promise that a restore reuses no key.

**Symptom.** A restored partition created 40,000 instances in a burst, and the next restore began below their counters. With clocks before the previous restore's time,
instances and deployments continued exactly at the point's keys, which are those of the lost work. A first restore has neither problem.

**Cause.** A restore starts at the time's counter, which grows by 2^19 a second. Nothing kept a partition below it, and a point above it was continued without a margin.

**Fix.**

- A restored partition runs no command while its counter is ahead of the time's (`RestoredKeyLimit`). If it is ahead because of a wrong clock, it continues at the time's rate, so a step back stops nothing.
- A restore keeps the lead of its source. If the two times give no duration, it adds a pseudorandom margin of 3 to 6 days' counters. The keys of deployments get that margin if the point's are ahead of the time.

No format changes, so there is no gate.

| Option | Outcome |
| --- | --- |
| A margin alone (argued) | Two restores of one point know only their times. The second cannot know how far the first has run, so any start needs a bound on the rate |
| A faster time's counter (calculated) | 2^21 a second exhausts the 49 bits in 2032 |
| A counter per slot (argued) | It would raise the rate to 4,000 a second per slot, but the order of keys across a partition's slots would end. Not tried |
| Refuse creations beyond the time's counter (argued) | Stops a partition after a step back of the clocks, and misses instances that messages and timers start |
| Delay all commands, with a rate as the fallback | Chosen |

**Cost.** A restored partition averages at most about 4,000 new instances a second, counted since its restore. An hour at half that rate saves 7 million. Other clusters pay one comparison per run of commands.
A new control leader of a restored cluster walks the definitions once.

**Limit.** A wrong clock can still select, by chance, the counters of another restore that the point does not show. Two restores of one point at the same reading of the clock are indistinguishable.
A leader of 0.4.0 does not keep the rate.

**Tests.** `RestoredKeyTest`. Its three cases fail without the fix.
