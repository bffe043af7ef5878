# Removing each safety rule

## Problem

Passing seeds prove little unless the simulator fails when the product is wrong. Each fencing and handoff rule was
therefore removed in turn, with the expectation of a failure.

## Options

| Option | Result |
| --- | --- |
| A switch per rule in the product | Rejected: 21 ways to turn safety off would ship |
| A mutation-testing tool | Not tried. A rule often spans several conditions that cover for each other, and each mutant costs minutes |
| **One patch per rule** | `simulation/rule-removals/run.sh` compiles the patched files and puts them first on the class path. A patch must follow its code; the script stops if one does not apply |

## Results

Measured at b9cffa7, on seeds 1 to 64 with `RESIZE,HANDOFF_FAILURE` added, and on the scripted scenarios. The unpatched
code passed both. Seeds change their meaning with every commit; the scenarios do not. Scenarios are in `HandoffRuleTest`
unless a class is named.

| Patch | Failing seeds of 64 | First | Its violation | A failing scenario |
| --- | --- | --- | --- | --- |
| `commit-before-effect` | 20 | 4 | Writes apply exactly once and in order | `FailoverTest.deposedLeaderAnswersNothingFromStaleState` |
| `read-barrier` | 5 | 9 | No effect from a deposed engine | `FailoverTest.leaderThatHasNotNoticedItsSuccessorAnswersNoRead`, added afterwards |
| `record-term-check` | 7 | 14 | The record never goes back | `FailoverTest.lateLeaderReportsDoNotMoveTheRecordBack` |
| `request-records` | 64 | 1 | An idempotency key returns the stored result | `FailoverTest.commandAppliesOnceWhenLeaderDiesBetweenCommitAndResponse` |
| `admission` | 1 | 34 | One leader per term | `DurabilityTest.entryOnTwoReplicasSurvivesDataLossOnOneWhileTheOtherIsUnreachable` |
| `freeze-at-proposal` | 5 | 23 | Acquired records are the released ones | `writesAroundASlowReleaseAreMoved` |
| `last-chunk-after-commit` | 22 | 4 | The same | `releaseThatNeverCommitsHandsOverNothing` |
| `later-mutations` | 26 | 4 | The same | `writesAroundASlowReleaseAreMoved` |
| `chunk-order` | 2 | 42 | The same | `lostChunkIsNotSkipped` |
| `higher-attempt-clears` | 0 | | The same, in the scenario | `instanceThatEndsBetweenTwoAttemptsStaysEnded` |
| `lower-attempt-ignored` | 0 | | The move stalls, in the scenario | `TopologyChangeTest.chunksOfAnEarlierAttemptDoNotDisturbALaterOne` |
| `closed-move-ignored` | 2 | 37 | No stale read | `oldChunksChangeNothingAfterAMoveAwayAndBack` |
| `key-counter-merged` | 56 | 1 | Key counter, time and deployments never go back | `keysOfAMovedSlotAreNotReused` |
| `time-merged` | 26 | 5 | The same | `timeOfAMovedSlotDoesNotGoBackWithTheClocks` |
| `target-holds-deployments` | 1 | 42 | The same | `instanceOfADeploymentThatTheTargetLacksStaysUsable` |
| `serve-after-apply` | 15 | 6 | A completion is rejected only after another one | `SlotMoveTest.moveSurvivesTheDeathOfALeader` |
| `delete-after-record` | 28 | 4 | The resize never ends | `releasedSlotsStayFrozenAndStoredWhileTheLastChunkIsLost` |
| `delete-at-same-epoch` | 0 | | Returned slots are deleted, in the scenario | `leaderWithOldMetadataKeepsSlotsThatHaveReturned` |
| `no-abort-after-release` | 2 | 9 | One owner per slot and epoch | `cancellationAfterTheReleaseCompletesTheMove` |
| `no-unfreeze-after-release` | 2 | 11 | No false rejection | `firstWriteLongAfterTheReleaseWaitsForTheTarget` |
| `highest-slot-epoch` | 0 | | A gateway routes to a retired partition, in the scenario | `lateRedirectToARetiredPartitionIsIgnored` |

All 21 removals fail. Four fail only in scripted scenarios at this number of seeds.

## What had to be strengthened

- **Moves were mostly empty.** A run has about 70 cases in 16,384 slots. With the clients' results as the only check,
  1 seed of 100 noticed `chunk-order`, and none `closed-move-ignored`. `SlotTransferInvariant` now compares the
  released and the acquired records of every move. Random seeds remain weak for these two (2 of 64 each), so each
  handoff rule also has a scenario whose clients are in the moving slots.
- **A wrong guess: steady load would expose an unfreeze.** It hides it. The first refusal redirects a gateway to the
  target for good, so nothing reaches the unfrozen source. The scenario needs a gateway that was idle.
- **The scripted failovers all passed without the read barrier**, and so did two new attempts. An instance's first read
  writes index records, so it waited for a commit anyway. The scenario that fails reads a second time, on a leader whose
  successor was elected after a connection reset.

## Rules that protect progress only

- A lower attempt cannot corrupt the slots: its first chunk clears them, and its last exists only after the release, when
  all attempts copy the same frozen records. Accepting it stalls the move until the source starts another attempt.
- An old slot epoch in a gateway cannot give a wrong answer, because a partition checks ownership itself. It can point at
  a retired partition, which never redirects.
- The patch for `delete-after-record` deletes once the last chunk is sent. Deleting after the target's last
  acknowledgement should be safe too, since that follows its commit. That variant was not run.

## Naming the detecting test

With over 100 patches, all scenarios and 64 seeds for each would have taken about 14 hours on 8 shared cores. A patch now names the test that detected it last, `run.sh` tries that first, and every run stops at its first failure.
Only a patch that passes its named test gets the whole set, so a stale name costs time and hides nothing.

At a3a55d98, 79 patches outside admission, tokens and demotion were all detected, in about 25 minutes on a busy machine. Eight passed the first test that I named. Two of those names came from the table above:
`last-chunk-after-commit` and `freeze-at-proposal` no longer fail their own scenarios, but fail `lostChunkIsNotSkipped`.

## A failure is not always a detection

At `4d02be98`, all 165 removals failed the simulator. Reading each failure showed that two of them proved nothing, and that one rule had no scenario left.

| Patch | What had counted | Now |
| --- | --- | --- |
| `absent-answer` | An `@ExpectedFailure` test passed, because the rule causes that known wait | `run.sh` excludes such tests. A scenario of `DemotionTest` shows diverging replicas |
| `timelines` | The patch left a list empty, and every control leader threw an exception | It gives all timelines one id. A scenario of `RestoreTest` shows diverging replicas |
| `last-chunk-after-commit` | A real violation, but only in a seed | `HandoffRuleTest.lastChunkWaitsForTheCommitOfTheRelease` |

The unpatched run also lacked three classes that patches name, so a failure of the product there would have counted too. It now has them.
One removal took 12 minutes, because a test of seeds ran all 64 after the first had failed. `simulation.failFast` ends it.

At `b87142228`, all 166 removals failed an assertion or an invariant.
