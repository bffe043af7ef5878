# Tests that were weakened before 0.4.0

**Problem.** A review of the commits from 0.3.0 to 0.4.0 found tests whose limits, workloads or assertions were loosened without a fault of the test. Each was restored, replaced by one as strict, or kept because the test was wrong.

| Test | Had become | Now |
| --- | --- | --- |
| `BackupCutTest.logsCoverAWholeResize` | A load of 8 instead of 20, to shorten the rule removals | 20 again. It passes |
| `SecurityTest`, the HAProxy example | A check every 60 s instead of the shipped 1 s, as a precaution | 1 s again. The wait for the nodes' readiness stays, because its absence was the test's fault |
| `bench` and `chaos`, the workers' connection | The progress timeout plus one attempt's timeout | The longer of the two, which is the old limit at the defaults. Only a progress timeout below one attempt's timeout is extended, because a poll that has not timed out shows no lack of progress |
| `ClusterClient`, while a backup test withholds results | Control calls repeated after 10 s instead of 10 to 300 ms, for speed | 10 to 300 ms again |
| `OutageEquivalenceTest` | 100 and 25 models instead of 300 and 100 | 300 and 100 again. The first 100 and 25 run with each of three outages, and the others with one |
| `PurgeBoundTest`, `SignalTest`, `SignalAfterTimerTest` | A waiting signal had to hold the watermark, and no other signal had to pass a long step with a call activity | The limit of 60 s and that assertion again, after [two](bugs/postponed-signal-stops-purge.md) [fixes](bugs/call-activity-delays-all-signals.md) |
| The audit's wait for health | The background delays end if a degraded node is the only problem | Kept. They reach 30 ms, and a node above 25 ms is degraded by design, so the old check demanded a false report. Every other problem must still end under the delays |
| `PartitionTimeInvariant` | After a start with wrong clocks, it skipped every batch that only refuses | Only those of a partition without slots, which has no time to continue and [follows the clocks](verified-downtime.md). A gateway uses that time only where it would otherwise use its own clock, which is as wrong |
| `OutageOperator` | It also confirms disks beside a leader without a quorum, and overrides the refusal of a moved disk | Kept. The guarantees prescribe both. It overrides only that message, and only for a disk that has moved, so any other refusal fails the run |
| `RecoveryCommandTest`, a confirmed copy whose only witness is down | The expected failure was deleted | `OperatorErrorTest.confirmationOfARestoredDiskLosesNoWrite` expects the loss itself |
| `SurvivorTimeTest.jumpOfTheClockSourceAddsNoTime` | A second replica beside the only voter | `jumpOfTheOnlyVotersClockSourceAddsNoTime` has the original case as an expected failure |
| The script for a lost voter beside a demoted replica | Five nodes instead of three | `RecoveryCommandTest.demotedReplicaRestoresTheQuorum` has the three nodes as an expected failure |
| The published audit | Three runs at 300 messages/s and 5 races/s or less, with the faults split | One run at the defaults, 500 and 15, with all 21 faults that three nodes permit. The other seven need six nodes, which had only five cores, and ran at 150 and 2 |
| `TimerOrderTest`, a message without a TTL before an overdue timer | The expected failure asserted the miss, and passed | It asserts the delivery again, and passes after [a fix](bugs/message-without-ttl-misses-overdue-timer.md). `AnnouncedWaitTest` has the remaining case as an expected failure |
| `DelayedDeliveryTest.waitBesideAJoinBeginsAtItsOwnMessage` | The wait missed the message with a TTL of 4 s | It takes that message again |
| `LongCycleTest`, `LongRunTest` | 50,000 repetitions instead of a million, and an endless loop takes only a cancellation | Kept. No rule can tell whether a cycle ends, so one beyond `cycle-work-limit` raises an incident by design |
| `InclusiveJoinTest`, `RandomJoinTest` | Joins that wait for each other raise incidents | Kept. BPMN 2.0 fires neither join, and the old tests asserted a guess |
| `SimulatedWorker` | Small polls get another name while a run must progress | Kept while they block a stream of their name. `StreamingWorkerSimulationTest.smallPollerSharesABacklogWithAStreamOfItsName` is an expected failure for that |
| The `chaos` scenario `resize` | A killed node restarts although new partitions have no leader | Kept. On three nodes their first election needs that node, so the old wait could not end |

## Changes since 0.4.0

A second model read each later change of an existing test, checker or workload. These needed a decision.

| Test | Change | Decision |
| --- | --- | --- |
| The audit's cut of one link | A run never became healthy, because two background delays on the relayed path added 54 ms and degraded a node. The delays then ended before the resize and the check of progress | The old wait was wrong, but the workload need not change. The delays now last through both, and end only for a final wait without a degraded node |
| The audit's batches | They selected by business id, because feature level 4 refuses a filter on variables. No run checked that filter any more | `audit local` filters by variable again, except with `--next-tierflow` |
| `ReplacementTest`, a change without an announcement | It required the new replica's election, and now forbids it | As strict. That election is the defect; the invariant of one leader per term and the announced case's assertions remain |
| `RandomStoreFaultTest`, damage to an existing object | A promotion need not end if a log object is damaged and no backup is left | It applies only to the new seeds, and `StandbyDamageTest` has that case as an expected failure |
| `DefaultStateFilesTest`, the end of a drill | The production export now writes during the drill | The old sequence can also be a return, so an export to a pipe or a new file refuses it, which a new test requires. For an export to its former file, the old sequence is tested again |
| `IndexContract.listItems` | It allows partial results | As strict. The comparison with the model is unchanged, and new tests require the refusals |
| `LatePollAnswerTest` | It ignored each attempt that outlasted the final check, so it could pass without an assertion | It repeats such attempts, and fails if none was checked |
