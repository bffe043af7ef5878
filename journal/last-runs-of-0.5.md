# The last runs of 0.5.0

Each result is the first one. The product code is that of 35049ba63, unless a row names another commit.

| Run | Result |
| --- | --- |
| The testers' reproduction scripts, 289 of 290; the last takes 33 minutes | 284 pass. Three show known issues: two of the quorum, and the Node.js stream. Two failed in their set-up because 0.4.0 was their earlier release. One of those passes with 0.3.0, and I did not repeat the other |
| `RandomSimulationTest`, seeds 40,001 to 42,000 | No failure |
| The 20 other seeded tests, seeds 401 to 432 | No failure |
| Rule removals, 159 at 0086844d6 and the other 27 at 48ac34544 | 184 of 186 detected. The scenario of `backup-base-in-cut` no longer reached its rule, and the new patch `store-revalidation` did not compile. Both are repaired and detected |
| 0.4.0 forward, back, forward and finalized under load | [No failed call](../docs/upgrade.md#measured), also in one earlier run at b456457e |
| Timers, jobs and messages under slot moves and faults, 19,981 instances | No violation |
| The recorded history | Two reports, below |

## Recorded history

An independent recorder and checker ran 160,891 calls under 23 kinds of faults and seven resizes. It replayed 530 random scripts on a node without faults, and two differed.

- **Two concurrent broadcasts met a looping wait, which received one.** Its second wait began between the sending and the acknowledgement of the other, which [may miss it](../docs/bpmn.md#signals). The checker allows only serial orders.
- **A poll got "no jobs" although a job existed.** During a resize, just after a delay of one node's links, a poll on a second node was refused after 6 s. Its repeat on the third, 60 ms later, was empty, and a poll 1 s later got the job.
  That is a wrong answer. I did not isolate it, so it has no test. An earlier record had one like it.

Under three times the capacity, `relay` with a TTL of 5 minutes [lost messages](limits-on-four-cores.md) by its checker, and with one of 2 hours it lost none. That fits an expiry in the backlog, but nobody traced a message.

## Bugs by class

These are the 306 entries that `bugs/` has gained since 0.4.0. The classes are model-labelled from the titles. An entry counts as partly fixed if it has a fix and also names an open part or an expected failure, so that column is approximate.
An entry can hold several cases, and the README also lists older bugs that have no new entry.

| Class | Entries | Fixed | Partly | Open | Rows in the README |
| --- | --- | --- | --- | --- | --- |
| Lost data | 64 | 59 | 4 | 1 | 11 |
| Crashes | 12 | 9 | 2 | 1 | 2 |
| Security | 9 | 9 | 0 | 0 | 0 |
| Wrong answers | 119 | 96 | 15 | 8 | 25 |
| Hangs and refusals | 72 | 58 | 12 | 2 | 49 |
| Other promises | 27 | 25 | 1 | 1 | 5 of disk space |
| Tests | 3 | 3 | 0 | 0 | |

The last seven testers made 37 finds, and the fixes of those same hours caused seven. Four changes were undone because their new bug was worse or as bad.
The last tester still made four finds, so the testing has not reached a run without one.
