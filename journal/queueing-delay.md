# Refusing by queueing delay

## Problem

When capacity fell, the gateway queued for over 4 s, and then refused calls that had already waited for 2 to 4 s. `chaos --scenario lose-cpu --scale 1.3` on three nodes of 4 cores
showed it on real processes: goodput held at 23,000 of 39,000 messages/s, but calls waited for up to 5.3 s, and refusals for up to 3.9 s.

`OverloadDetector` had three rules for one question: an excess over the peak rate in four growing windows, a backlog that grew in four successive seconds, and a doubled threshold after a failover.
The second, which alone covered a loss of capacity, sampled once a second and so needed 4.3 s where 3 s were promised.

## The rule

A partition is overloaded when its backlog is at least 0.2 s of work and reaches a new maximum after a grace period. The backlog of a burst or a stall has begun to shrink by then.
The period is four windows of 0.1 s while the demand is new, and `max-slowdown` otherwise.

Two earlier versions added each window's growth of the delay to a sum, up to a limit per window in either direction, and took a sum of 0.2 s for an overload.

## Options

`OverloadTest`'s cluster in virtual time: 4,000 calls a second, and a capacity of 5,000 that is divided by the factor for good. Times in ms. Goodput was the capacity in every row.

| Detector | Factor | First refusal | Longest wait for a refusal | Longest wait |
| --- | --- | --- | --- | --- |
| Three rules | 1.3 | 9,200 | 0 | 383 |
| | 2 | 4,300 | 2,018 | 2,102 |
| | 5 | 4,300 | 3,360 | 3,397 |
| A sum, 50 ms per window at most | 1.3 | 7,450 | 0 | 312 |
| | 2 | 650 | 0 | 400 |
| | 5 | 450 | 0 | 1,314 |
| A sum, 50 ms for new demand and 7 ms otherwise | 1.3 | 7,450 | 0 | 312 |
| | 2 | 3,050 | 0 | 1,814 |
| | 5 | 3,000 | 2,311 | 2,369 |
| **A new maximum** | 1.3 | 7,250 | 0 | 302 |
| | 2 | 3,250 | **0** | 1,933 |
| | 5 | 3,100 | 2,388 | 2,450 |
| The same with `max-slowdown: 0s` | 1.3 | 7,250 | 0 | 302 |
| | 2 | 550 | 0 | 333 |
| | 5 | 450 | 0 | 1,314 |

I built the single limit first, and expected it to replace everything. It passed the test that had been expected to fail, and failed all four cases of `aTransientSlowdownRefusesNothing`,
with 1,368 to 7,156 refusals. The two cannot both hold: for its first 2 s, a lasting loss of capacity is that transient slowdown. The API promises to queue the slowdown, and the seconds after a failover
are one too, so the default keeps the promise. `max-slowdown` gives the other behaviour to operators whose clients retry.

The second sum passed every test, and [failed on a real node](bugs/uneven-overload-undetected.md).

The maximum was first that of the backlog itself, and `SlotStarvationTest` failed with a wait of 52 s. Calls timed out and came again, so the backlog fell slowly from 1,070 to 600 while arrivals were up to 100 times the answers.
A tolerance below the maximum and a maximum over the last 3 s both failed too; a trace then showed the cause. The maximum is now that of arrivals less answers, which is the backlog as long as nothing is dropped. The table is from before that change.

## On real processes

| Run, one each | Goodput per second | Longest wait for a refusal |
| --- | --- | --- |
| `lose-cpu` at scale 1.8, three nodes of 4 cores | 29,000 to 38,000 for 7 s, then 39,000 to 49,000 | 3.2 s; about 0.1 s in half of the later seconds, and 2 s in four |
| `lose-cpu` at scale 0.45, one node of 2 shared cores | About 6,500 | 2.3 s in the first 3 s, then under 0.1 s |
| The same with `max-slowdown: 0s`, by the sum | About 8,500 | 112 ms |
| A step from scale 1 to 3 | 65,117; release 0.3.0 56,880 and 54,211 | p99 2,224 ms; release 0.3.0 127 and 428 ms |

The last row is a regression, whose cause was not traced. Probably the demand, 1.4 times the capacity and slowed by the sockets, stayed below 1.25 times the peak rate, which had risen with it, and so counted as a slowdown.
`OverloadTest.aSurgeToLittleAboveTheCapacityIsRefusedBeforeASlowdownWouldBe` shows that in virtual time, and was expected to fail. Comparing the demand with the rate from before the backlog should fix it.

## What remains

- By default, a loss of more than half leaves a backlog that is older than 2 s, and is refused late. Serving it instead would refuse every new call for up to 10 s, which [an audit had found](load-shedding.md#the-audits-progress-limit).
- No setting refuses within 200 ms of the onset: a burst of 0.4 s must be queued, and looks the same until then.
- I had planned to merge more of the gateway's limiters into this rule. Most of them bound memory by bytes, which a delay does not. `ConnectionDelay` measures a queue that no partition sees, and the reserve for
  starved slots decides who is admitted, not how many.

## The established rate

The guess above was right. A gateway has up to 0.4 s of work in flight before it has a backlog, so the peak rate had reached the capacity by then.
Demand is now compared with an *established* rate, which follows the peak upward with a time constant of 1.5 s.

| Option | Verdict |
| --- | --- |
| Freeze the peak while there is a backlog | Not built: the peak has risen before the backlog |
| The peak of 3 to 6 s ago, in two buckets | Not built: for its first 6 s, a gateway would take every slowdown for a surge |
| **A delayed average of the peak** | The expected failure passes, and no other test changes |

Two more causes of late refusals were found on the way:

- An overload that ended for a moment began again as a slowdown, with a new backlog of 3 s, if the peak from before the loss had been well above the demand. An overload now sets the peak to the rate that it shows.
- At half the capacity, the backlog of `max-slowdown` takes 3 s to serve, and calls were refused after 2 s. I raised that to 3.5 s, which passed in virtual time and **lost on real nodes**:
  in `lose-cpu`, partitions lose unequal shares, and the refusals' p99 was 3.7 s. A backlog is now served completely if that takes at most 6 s, and is otherwise dropped after 2 s as before. In return, a partition can refuse all new calls for those 6 s.

| Real processes, three nodes on 3 shared cores of a busy machine, scale 0.15 to 0.9, alternately | p99 / longest refusal, ms | Served per second |
| --- | --- | --- |
| Before | 78 / 192; 264 / 401 | 19,742; 19,096 |
| After | 110 / 336; 81 / 250 | 18,727; 14,759 |

Those runs show no harm, and no more: their step was steep enough for the old rule. The machine's other load doubled during the last one.

`lose-cpu` at scale 1.8 on three nodes of 4 cores, beside builds that took further CPU, **still misses the target**: the refusals' median was 11 ms and their p99 3.4 s, in one run. Goodput was 26,000 to 47,000 of 54,000 a second,
but the slowest partition served about a quarter of its demand, so its backlog was dropped. From the eighth second on, the longest refusal of a second was 0.1 to 0.6 s.
A gateway cannot do better while it queues every slowdown for 3 s: those calls must be served late or refused late.

## A backlog of up to 10 s

An independent reader of the argument above noted that it holds only for a large loss. At a quarter of the demand, as the slowest partition had, every queued call could be served in 9 s, so its late refusal was a choice.
With a limit of 10 s instead of 6, `OverloadTest.aLastingLossOfCapacityIsRefusedOnArrival` passed, the same at a tenth of the capacity failed, and no other test changed. **I undid it.** All new calls are refused while that backlog is served,
so it can add 4 s to the wait of a key, and the audit's keys already wait 13 to 20 s after a restart of all nodes, against a limit of 15. It moved a threshold from one promise to another, and was not run on real processes.

A longer grace period after a handover would pass the other expected failure. It was not built: a failover is when capacity falls, and 8 s of grace would triple that backlog.

With steps of 2 to 50 ms at seven times the capacity, under 2% of the accepted calls are creations once the overload is detected (`SlowStepOverloadTest`), so I could not reproduce a tester's equal shares there.
Before the detection, both kinds are queued alike, for up to 4.2 s. Calls that are held behind long steps of existing instances are never counted, which `LongStartTest` expects to fail.

## Clients that wait for their answers

The established rate lags behind a rising one, so for about 2 s any first demand counts as new. `BackupCommandsTest` then had one of at most 16 concurrent calls refused by a cold node, on a busy machine.
In a model of 32 clients that each wait for their answer, at 45 answers a second:

| Rule | Runs of 2,000 that detect an overload |
| --- | --- |
| Before the established rate | 0 |
| With it | 1,085 |
| Each window of new demand must have more arrivals than answers | 38 |
| **New demand must itself have added 0.2 s of work, after its first window** | 0 |

`OverloadDetectorTest` has that model. The process test's failure [was not reproduced](bugs/backup-test-meets-a-refusal.md), so this is only its likely cause.

## Why half of the CPU is a quarter of some partitions' capacity

`lose-cpu` at scale 1.3 with 4.9 million instances served 27,000 to 38,000 of 39,000 messages a second. Yet calls of the first four seconds waited for up to 4.8 s, and refusals had a p99 of 2.8 s.
A trace on three nodes of 2 cores showed the partitions' medians two seconds after the loss: 3.5 to 4.8 s for five of them, and 0.5 to 2.2 s for the others. Nearly all of that was the wait for credit.
A node cannot refuse its work as a follower or a gateway. So the leaders of the busiest node probably bear nearly the whole shortage, and their backlog of `max-slowdown` is too long to serve.

| Option | Verdict |
| --- | --- |
| A default of 2 s | Fails `aTransientSlowdownRefusesNothing` at a factor of 50, with 5,904 refusals |
| Never drop a backlog | Not built. All refusals would be on arrival, but calls would wait for their whole timeout, and no new call would be admitted meanwhile |
| End the grace period once the backlog needs 5 s at the present rate | Not built. That test needs an exception for rates near 0, so it adds two thresholds. It would refuse a second at a tenth of the rate, which a failover can have |
| No grace period for slowdowns, except after a failover | Not built. It would remove the established rate, the peak and the dropping. It breaks that test's promise, and `max-slowdown: 0s` already selects it |

No rule can both queue the first 2 s of a slowdown and refuse the first 0.2 s of a lasting loss. The default stays.

One node on 2 cores of a very busy machine, at scale 0.55, lost one core twice in each of two runs. It then served 5,000 to 16,000 of 16,500 messages a second.
Refusals had a p99 of 171 and 119 ms, and the longest waits were 4.5 and 3.4 s. With one node, no partition bears the others' shortage, and no backlog was dropped.
The second run was meant to have `max-slowdown: 0s`. I had set `TIERFLOW_MAX_SLOWDOWN`, which a node ignores, instead of `TIERFLOW_NODE_MAX_SLOWDOWN`.

At scale 1, that node was overloaded even on both cores, and served about 21,000 messages a second, and about 11,000 on one. With `--retry-interval 2s` it served about 21,000 and 7,000.
The retries were then up to 12 times the capacity, so that run does not show the goodput at twice the capacity.
