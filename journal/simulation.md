# The deterministic simulator

## Problem

Failover, admission and slot moves fail only in rare interleavings. Real processes reach a few dozen
faults a minute and cannot repeat one. Each module had seeded tests against fakes of its neighbours;
nothing ran the real modules together.

## Decisions

| Question | Choice | Why, and what it costs |
| --- | --- | --- |
| Blocking work | A task is atomic, and its executor delays it by a random latency | No threads or continuations. A crash inside a task is an `Error` thrown by the n-th file operation. Data races stay invisible. |
| Log | The production write-ahead log on files in memory, with segments of 4 to 64 KiB | Compaction, snapshots and recovery happen within seconds. |
| Store | A sorted map with an undo log and an incremental hash | Flush is O(1), and replicas are compared after every write. |
| Fault mix | Each seed enables a random subset | With all faults on, the cluster is rarely healthy enough to reach a handoff's later steps. |
| Message history | The instance appends each value to a list | A checksum cannot express "this unanswered write may or may not apply", and a list shows what went wrong. |
| Regressions | Scripted tests, not seed lists | Any change to the product changes what a seed does. |

Measured on a shared 32-core machine with a load average of 20 to 90: a seed simulates about 38 s in
120,000 events, and 10 threads ran 8.5 to 10 seeds a second.

## Seeds passed

| Commit | Seeds | Simulated time | Note |
| --- | --- | --- | --- |
| fc3b754 | 1 to 7,000 | 73 hours | Before the fix of bug 6, time leaps and messages without a key |
| f11e751 | 7,001 to 10,000 | 31 hours | |

## Bugs found

Each has a scripted test. The tests of 3 to 6 were also run against the unfixed code, and failed.

| # | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | A group with two of three voters up had no leader for ever (5 of 2,000 seeds examined) | A restarted replica was admitted, but the best reported log had an uncommitted tail and its node then died. `confirm-disk` did nothing for an admitted replica, and `status` named no cause. | `confirm-disk` clears the reported positions. `status` and the log name the awaited node. |
| 2 | One creation made two instances (2 of 2,000) | The gateway took a new issue time after a refusal, and that time is part of the request record's key. A duplicate of the refused attempt missed the record. | The issue time changes only after `REQUEST_EXPIRED`. |
| 3 | A group lost its quorum for good when one disk failed (1 of about 2,100) | The planner replaced a live learner with a node that still held the outgoing voter. That disk can take a new replica only after a step with one voter less. | The planner lets the change finish while the learner is up. |
| 4 | Subscribers without an instance stayed for ever (6 of about 2,100) | An open arrived after its close. The answer that removes the recreated subscriber was sent once, and was lost or arrived while the close was still in the outbox. | The acknowledgement stays in the channel's outbox until the instance confirms it. This costs one put, one delete and one command per subscription in another slot. |
| 5 | Request records stayed for up to 400 days (6 of about 2,100) | A gateway without a sample of partition time used its own fast clock as the issue time. | The engine refuses an issue time more than an hour ahead, and the gateway retries with the response's time. |
| 6 | A new partition ran a year ahead, for good | Without two agreeing clocks for 3 s, a partition took its first time from the leader alone. | A partition without slots starts from the purge watermark. One with slots waits. |

No seed found bug 6. Line coverage over about 1,000 seeds showed that the fallback never ran, and a
scripted test then reached it.

Bug 3 remained for a learner that is down, until the planner could restore the outgoing voter
([placement](placement.md)).

## Wrong guesses

- The first workload checked results only. The first 400 seeds found nothing, and bugs 4 and 5 appeared
  only with the check that no record remains after all retentions have passed.
- Three seeds missed the progress timeout although the system was right: one worker with a stream limit
  of two jobs, often on the broken gateway, cleared two jobs a second. The timeout stayed. More workers
  now join after the faults, and clients send a broken gateway a tenth of its share.
- "A cluster is initialised once" is too strong at metadata index 1. If the creator loses its disk before
  any other node has joined, it rightly creates another cluster.
- One step of the clocks does not empty the stores. A purge that finds the watermark behind doubles its
  delay, so the check steps them repeatedly. It must also correct the wrong clock first: with one voter
  broken no two clocks agree, and partition time rightly ignores the step.

## Review of the corrected checks

A separate review judged whether each corrected check is as strict as the one that it replaced.

| Check | Verdict | Action |
| --- | --- | --- |
| Metadata at index 1 | Weaker. It ignored index 1 altogether, so two clusters that both had members, or two versions of one cluster's first metadata, passed. | Index 1 is checked again. The history restarts only for a new cluster id, while one node alone has held the old one and only at index 1. `InvariantTest` shows both cases. |
| Cleanup: corrected clocks | Weaker. Every run corrected the wrong clock, although only runs with a broken node need it. Cleanup under one wrong clock went untested. | The clock is corrected only if a node is broken. |
| Cleanup: repeated steps | The same assertion and timeout, and the doubling delay is intended. The horizon is 40 hours, so it shows that records go, not when. | None. |
| More workers after the faults | As strict for the system. Workers have no state and reconnect every 2 to 10 s, so new ones can do nothing that the old ones could not. Lease and completion checks cover all of them. | None. |
| A tenth of the share for a broken gateway | As strict per call, with a tenth of the samples on that gateway. It applies only after the faults, and to nodes that are not members. | None. |

The first versions of the step and worker checks were never committed, so those verdicts rest on the
description above.

## Can it fail?

Each rule was removed in turn by a small patch. Seeds ran from 1 upward, several at once; the table
gives the first that failed. Handoff rules ran with `RESIZE,HANDOFF_FAILURE` added, and admission with
`ROLLBACK`. The numbers belong to the commits of that day.

| Removed rule | Seed | Reported as |
| --- | --- | --- |
| Commit before effect | 123 | Two metadata at one index |
| Quorum round before a read | 40 | Effect from a deposed engine |
| The record's term check | 40 | The record goes back |
| Request records | 8 | An applied completion is rejected |
| Admission | 14 | A leader lacks entries that a follower has |
| fsync of a batch | 2 | A crash damages a disk |
| Median of the clocks | 4 | Partition time is ahead |
| Freeze at the release | 4 | A lease is delivered twice |
| Last chunk only after the release commits | 5 | A job is handed out before its deadline |
| Slot epochs against late chunks | 29 | A start message is lost |
| Chunk order | 112 | An instance never ends |
| A new attempt clears the slots | 74 | A deleted record returns |
| Merging the key counter and time | 4 | An instance never ends |
| Attempt order | none in 300 | `chunksOfAnEarlierAttemptDoNotDisturbALaterOne` fails |
| Deployments before slots | not shown | `deploymentsDuringAMoveReachTheTargetBeforeItsSlots` fails |
| Purge watermark | not shown | `messageOutlivesItsTimeToLiveWhileTheOpenIsDelayed` fails |

Removing the attempt order only stalls a move until the source's next term. A message is also its
request's record for two minutes, so the watermark matters only for an open that is delayed longer than
any random fault lasts. The last three rules therefore have scripted tests.

## Failover at 48 nodes

With 64 partitions, the control leader and the busiest node that shares no group with it were killed
together, while reports were delayed by up to 300 ms. The record on every node matched the engines
after 100, 120 and 180 simulated milliseconds in three seeds. These times contain no CPU time.
