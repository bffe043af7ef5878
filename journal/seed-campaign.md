# Random seeds with resizes

## Problem

A seed with the fault type `RESIZE` need not resize: the request may be lost, refused or cancelled. The runner therefore
counts a seed only if the metadata showed a resize with at least one completed move. With `RESIZE,HANDOFF_FAILURE` added,
87% of the seeds count, and 25% without. A seed costs about one core-second.

## Runs

| Commit | Seeds | With a resize | Failures |
| --- | --- | --- | --- |
| cd7113c | 4,500 with `RESIZE` | Not counted yet | 1 |
| 0ff7478 | 700 with `RESIZE,ROLLBACK,CONFIRM_DISK,REMOVE_NODE,ADD_NODE` | 560 | 1 |
| 8c2b764 | 11,500 with `RESIZE,HANDOFF_FAILURE`, and 6,000 plain | 11,575 | 4 |
| 3befdd8, with the damage tracker of eaff126 | 12,000 with `RESIZE,HANDOFF_FAILURE`, and 2,000 plain | **11,003** | **0** |

The last run simulated 151 hours. For b in 300000, 310000 and 320000, it ran b+1 to b+2400 with the added faults and
b+5001 to b+5400 plain; and likewise 330001 to 334800 and 335001 to 335800. These ranges include the four failing seeds of
the run before, although every change of the code changes what a seed does.

## Failures

| Seed | Symptom | Cause | Test of the fix |
| --- | --- | --- | --- |
| 102442 | Replicas diverge | Two restored disks [revived a retired partition](admission.md#except-for-a-retired-group) | `RecoveryTest.restoredDisksDoNotReviveARetiredPartition` |
| 200027 | A completed creation is reported as not applied | [Its result had expired](request-retries.md#a-result-that-expired) | `RecoveryTest.creationWhoseResultExpiredIsNotReportedAsUnapplied` |
| 332075 | A partition never serves again | [A stalled leader could not hand over](failure-detection.md#a-stalled-leader-that-cannot-hand-over) | `RecoveryTest.leaderThatCannotReadItsLogForASuccessorResigns` |
| 301607 | A client misses the progress timeout | [Nodes without metadata held its calls](request-retries.md#a-node-that-never-joins) | `RequestRetryTest.refusesAtOnceIfMetadataIsLongOverdue` |
| 325341, 335491 | A group never elects its first leader | The simulator exceeded the fault model; see below | None |

In the last two, a node answered the cluster's creator and then lost its disk, so the cluster was created with the lost
disk's id. With no group yet, `DamageTracker` took the node for repaired and let a second voter lose its disk. No protocol
can rule out a loss just after the answer, and a group cannot survive two of three. The tracker now waits while the same
creator process may hold that answer. This is a change to the simulator, and has not had a separate review.

Four product defects in 22,700 seeds, each seen once, suggest that more remain at that rate.

## Review of the changed damage tracker

Someone who had not written the change read it. It only keeps a second disk from being damaged while the cluster can still be
created with the first one's former id. That combination is a majority of lost disks, which the guarantees exclude.

## The only copy of the first metadata

Seed 32538, one of 4,000, corrupted the creator's metadata file after it had created its replicas and before any other node had
fetched it. A node with a damaged copy never creates a cluster, so all three waited for ever. Logging a remedy for the operator was the
first answer. The fix stores the first version under its own name: damaged, it counts as absent, which is the tolerated case of a
rolled-back disk, and the same disk ids give the same cluster id again.

## A resize that could not create its partitions

Creating partitions in steps removed a latency spike, and added a way to stall: on three nodes, the loss of one before the last step
left too few nodes for the remaining partitions. Seeds 1058 and 3241 with `RESIZE` found it; the 800 seeds run with that change had not.
A cluster without a spare node now creates them all at once.

## The final campaign

With `RESIZE`, seeds 1 to 10,000 passed at `b16ee32` (8,858 with a resize), and seeds 10,001 to 21,500 at `64c0d02` (10,229 with a resize).
At `64c0d02`, 600 seeds each of `ElementSimulationTest` and `SignalSimulationTest` passed, and all 21 rule removals failed the simulator,
4 of them only in scripted scenarios.

## After the held effects, demotion and clock steps

| Commit | Test | Seeds | Failures |
| --- | --- | --- | --- |
| `c69b959` | `RandomSimulationTest` | 7,000 | 0 |
| `4e6a13c` | `HeldEffectSimulationTest` | 4,000 | 0 |
| `4e6a13c` | Short log, elements, signals | Up to 1,000 each | 3; the two that were examined had a [backward step after a start](clock-errors.md#backward-steps-directly-after-a-start) |
| `a507c97` | `RandomSimulationTest` | 10,008 | 0 |
| `a507c97` | Short log, elements, signals | 1,008, 896 and 896 | 0 |
| `a507c97` | `HeldEffectSimulationTest` | 10,008 | Seed 6406 |
| `497b11c` | `HeldEffectSimulationTest` | 10,008 | 0 |

In seed 6406, a restarted node won an election with an entry that only it had, and its disk then stalled for good. Sending that entry needed a read. The stall detection
watches writes only, and a leader without a commit in its term writes nothing, so the partition stayed down. Such a leader now resigns.

At `4e6a13c`, each of the 48 rule removals failed the simulator, most of them only in scripted scenarios. So did the two later ones at `497b11c`.

## After the checks of restored disks

These runs had four cores, shared with other work.

| Commit | `RandomSimulationTest` | Seeds | With a resize | Failures |
| --- | --- | --- | --- | --- |
| `6b5e6d49` | With `RESIZE,REMOVE_NODE,ADD_NODE` | 1001 to 1300 | 245 | 0 |
| `6b5e6d49` | Always five replicas, on five to seven nodes | 2001 to 2250 | 55 | 0 |
| `e7f36db9`, before its last rebase | With `RESIZE,HANDOFF_FAILURE,DISK_STALL` | 1 to 150 | 121 | 0 |

Each of the 60 rule removals failed the simulator, at `789383a9` or `e7f36db9` before their rebases. To save time, each ran only the likeliest test classes and stopped at
its first failure. Four patches had to follow the code. `absent-answer` and `outdated-survivor` passed `DemotionTest` at first, because later checks also stop its scenarios;
each now has one that only the rule stops.

## The three failing seeds at `4e6a13c`

Only one had been recorded, so seeds 1 to 1,000 of the three tests ran again at that commit. Exactly three failed, each after partitions had followed a backward step of all clocks.

| Test | Seed | Step | Effect |
| --- | --- | --- | --- |
| `ShortLogSimulationTest` | 916 | See [clock errors](clock-errors.md#backward-steps-directly-after-a-start) | A message got no instance |
| `ElementSimulationTest` | 958 | 365 days for 872 ms | A mailbox's expiry lay 365 days ahead |
| `SignalSimulationTest` | 436 | 27 days for 4.3 s, beginning 4.1 s after the start | A mailbox's expiry lay 27 days ahead |

So the unexamined seed had no further cause. Nodes no longer follow a backward step that is as short as these.

## After the repairs of damaged and stalled replicas

At `a96edb08`, each rule removal ran until its first failure, and 59 of the 60 failed the simulator. `lower-attempt-ignored` passed all scenarios and 64 seeds, probably because a source
now recovers from a target that has lost chunks. Its scenario therefore also replays the old chunks after each acknowledgement, and requires that none reports a loss. It fails with the removal.

At `55689339`, seeds 1 to 2,000 of `RandomSimulationTest` passed, and so did 4,001 to 4,500 with `simulation.replicas=5`.

At `85e906aa`, all 60 rule removals failed the simulator. At `c2111538`, the same 2,500 seeds passed, and so did seeds 1 to 500 of `HeldEffectSimulationTest.passesSeeds`.

## Release 0.4.0

A seed of `RandomSimulationTest` now costs 1.1 to 2.3 core-seconds. "Moves" means that `RESIZE,HANDOFF_FAILURE` were added.

| Commit | Test | Seeds | First result |
| --- | --- | --- | --- |
| `4d02be98` | `RandomSimulationTest` | 1 to 2,000 | Seed 1547: [an acknowledgement had an old checkpoint](bugs/handoff-acknowledgement-has-an-old-checkpoint.md) |
| `4d02be98` | Five replicas | 4,001 to 4,500 | No failure |
| `5905f29c5` | Moves | 2,001 to 2,800 | Seeds 2666 and 2702 hang after [a skip during a snapshot](bugs/commits-wait-for-a-snapshot.md) |
| `b2760da42` | Five replicas, with `RESIZE` | 5,001 to 5,500 | Seed 5412: the same |
| `b2760da42` | Every test of seeds but `CostlyInputTest` | 1 to 64 each, with moves in `RandomSimulationTest` | Seven failures, below |
| `685da72b8`, with the skip reverted | Moves; five replicas | 6,001 to 6,700; 7,001 to 7,400 | No failure |
| `b87142228` | Moves; five replicas with `RESIZE` | 1 to 64 and 2,401 to 2,800; 5,301 to 5,500 | No failure |
| `b87142228` | Held effects, events, the archive, reclamation, elements, repairs and the short log | 1 to 64 each | `RandomArchiveTest` 7: [a promotion waits](bugs/first-archive-record-lacks-the-lease.md) |

| Test and seed | Cause |
| --- | --- |
| `RepairSimulationTest` 34, `ElementSimulationTest` 34 | **The skip lost a partition.** It was reverted 40 minutes after its commit |
| `ReclamationTest` 25 | A hang after the skip |
| `RepairSimulationTest.continuesAfterAPromotion` 59 | The test waited for a record that the standby had passed by loading a later backup. It now accepts that, and still requires the record's time |
| `RandomBackupTest` 40 | The simulator added a node of the old release to a cluster that a restore had raised to the next level. The node rightly refused to run |
| `RepairSimulationTest.continuesAfterARestore` 20 and 44 | [Fixed later](bugs/restore-uses-half-of-its-threads.md). The restore of 3,194 and 4,810 small objects takes 245 and 293 s on the slowest simulated store, and the test allows 200 s. With a longer timeout, all checks pass. The timeout was left as it is |

The loss appeared in none of 1,364 seeds of `RandomSimulationTest`, and twice in 64 seeds of the other tests. A campaign should run those too.

## The reproduction scripts

Since an ended instance is returned with its state, scripts that take status 404 for its end fail in their set-up, or can pass without checking anything. They were run in a copy that maps the ended states to 404.
The copy also confirms the time and the disk after an upgrade, runs the demoted replica's case on five nodes, and accepts a replay after a damaged manifest only if every instance is intact.

At `b87142228`, 126 of its 131 scripts passed at first, with ten at a time on a busy machine. Three failed in their set-up, and passed when they ran again. `restart-after-wipe-stops-group` and `stop-ends-node-sdk-stream` show known issues,
and so does the original of the demoted replica's case, on three nodes.

## 0.5.0

First results, at `2664b9ff0`, after the changes to the write path:

| Tests | Seeds | Result |
| --- | --- | --- |
| `RandomSimulationTest` | 10,001 to 13,000 | No failure |
| The other 15 classes with seeds | 201 to 264 each | Three failures, all in `RepairSimulationTest` |

| Test and seed | Cause |
| --- | --- |
| `passesSeeds` 242 | A hot slot moves at a quarter of the seed's 20,000 bytes/s, which takes about 450 s of the allowed 120 s |
| `continuesAfterARestore` 215 | The load of small objects from the slowest store takes 251 s of the allowed 200 s, as for seeds 20 and 44 before |
| `continuesAfterAPromotion` 258 | The workload writes more during one upload than the seed's log keeps, so every chain gets the documented gap |

For the diagnosis, the first two ran once with a timeout of 900 s, and passed every check. The tests' timeouts are unchanged.
I first took the 5,000 bytes/s of seed 242 for a report of congestion that had stuck on an idle cluster. It is the fixed rate of the moves that relieve a hot partition.

Of the 178 rule removals, two were not detected at that commit, because their seeds and scenarios no longer reached the rule: `listed-changes-wait` and `sealed-time`. Each now has a scenario that fails with its patch.

At `3b959e53f`, after the fixes that followed, `RandomSimulationTest` passed seeds 20,001 to 22,000. Of seeds 301 to 348 of the other classes, three failed, again all in `RepairSimulationTest`.
311 and 323 exceeded the restore's 200 s, with the message of seed 215, and were not run with a longer timeout. In 333 a planned switch was refused for a gap of the archive, as documented.

### The six seeds of `RepairSimulationTest`

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 215, 311, 323 | [A slow call stopped the restore's other downloads](bugs/restore-waits-behind-a-slow-call.md) | Fixed in the system |
| 258, 333 | The test requires a log that holds the writes of one interval, of up to 2 s, and guaranteed 256 KiB. In seed 258 a node applied about 130 KB in 470 entries a second, before the padding to blocks of 512 bytes. The documented gap followed every 3 s | The test was wrong. This workload now gets at least 1 MiB, with the same checks and timeouts. The six seeds still have three gaps |
| 242 | See below | Passes since unrelated changes, and the cause remains |

I first extended the timeout for 242 by the time that the moving slot's records need at the move's 5,000 bytes/s, and tried that at `2664b9ff0`. The slot had only 16 s of records, so the seed still failed.
By the code, the rest is the slot's writes during the copy, which a move replays at the same rate, up to 8 MiB. That is under a second at the default rate, and up to 28 minutes at this one.
The test cannot see that backlog, so it is unchanged, and another seed can fail in the same way.
