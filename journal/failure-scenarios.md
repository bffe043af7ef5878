# Failures known from other systems

## Problem

Thirty failures from the issue trackers and Jepsen reports of other replicated systems were collected before the design.
Each needs a test here, or a reason why it cannot happen. The body of each test below was read against its scenario.
The module is in parentheses if it is not `simulation`.

| # | Scenario | Tests |
| --- | --- | --- |
| 1 | An old term's leader report arrives late | `FailoverTest.lateLeaderReportsDoNotMoveTheRecordBack`; `BridgeTest.lateReportOfAnEarlierTermChangesNothing` (control) |
| 2 | The control leader dies with reports in flight | `LargeClusterTest.recordCatchesUpAfterBusiestNodeAndControlLeaderDie`; `BridgeTest.recordCatchesUpWhenTheControlLeaderDiesWithReportsInFlight` (control). A report has no parts: each heartbeat repeats all of them |
| 3 | A falsely suspected leader keeps its term | `FailoverTest.routingRecoversAfterGatewayFalselySuspectsLeader`; `BridgeTest.falseSuspicionKeepsTheLeaderRecord` (control) |
| 4 | Restarts during an election | The fault `NEW_LEADER_FAILURE` under `SingleLeaderInvariant`; `QuorumRuleTest.grantsOneVotePerTermAndOnlyAfterItsSync` (raft) |
| 5 | A node leads again while its old engine has work pending | `EngineFencingTest.discardsTheOverlayAndItsEffectsWithTheTerm` (partition). An engine stops in the task that ends its term, so it has no closing phase |
| 6 | A role change interrupts an engine's start | **New:** `RecoveryTest.leaderThatIsDeposedDuringItsEngineStartRunsNoEngine` |
| 7 | A leader with a stalled disk acts on old deadlines | **New:** `RecoveryTest.leaderWithAStalledDiskDoesNotExpireALeaseThatItsSuccessorExtended` |
| 8 | An old order arrives after a newer assignment | `BridgeTest.oldUpdatesAndHeartbeatsCannotUndoANewAssignment` (control); `HandoffRuleTest.leaderWithOldMetadataKeepsSlotsThatHaveReturned`. No message stops an engine |
| 9 | A follower with a low term returns as the leader dies | `FailoverTest.followerWithLowTermRejoinsAsLeaderCrashes`; `ElectionTest.lowTermFollowerReconnectsAsLeaderCrashes` (raft) |
| 10 | A node only sends, or only receives | `FailoverTest.majorityServesWhileLeaderOnlySendsOrOnlyReceives`; `ElectionTest.oneWayFollowerCausesNoElection` (raft) |
| 11 | A leader loses its followers, but not the rest of the cluster | `FailoverTest.leadershipMovesWhenOnlyThePartitionsTrafficIsCut`. The gateway retries the pending request, so it succeeds instead of failing |
| 12 | An isolated leader is told to remove members | `TopologyChangeTest.isolatedControlLeaderRemovesNoMember`; `MembershipTest.isolatedLeaderCannotRemoveTheOtherVoters` (raft) |
| 13 | A fourth voter joins while one is down | `MembershipTest.addsFourthVoterWhileOneIsDownWithoutElection` (raft) |
| 14 | One of an entry's two copies is erased, and the other is unreachable | `DurabilityTest.entryOnTwoReplicasSurvivesDataLossOnOneWhileTheOtherIsUnreachable` |
| 15 | A learner's disk is replaced before its promotion | `MembershipTest.neverPromotesLearnerWhoseDiskWasReplaced` (raft); `DurabilityTest.diskThatIsReplacedAgainBeforeItsPromotionNeverVotes` |
| 16 | A log without its term | `AdmissionTest.logWithoutItsTermNeverRunsBelowItsLastEntry` (raft). The term is a record of the log, not a separate file |
| 17 | Power loss of all nodes, then of one during another's pause | `DurabilityTest.powerLossOfAllNodesAndThenOfOneWhileAnotherIsPausedLosesNothing` |
| 18 | A flipped bit or a truncated file | The test of 14; the fault `CORRUPTION`; `DataDirectoryTest.quarantinesDiskWithFlippedBit` (storage) |
| 19 | A crash between the applied index and the state | Cannot happen: both are in one write. Every simulated crash reverts a random suffix of those writes, under `ReplicaAgreementInvariant`. No test interrupts a write of the real store |
| 20 | Crashes in the shared log's compaction and in its recovery | `LogCrashTest.recoversPrefixThatIncludesEverySyncedOperation` (storage) |
| 21 | A crash in a snapshot transfer or before the log reset; a repeated snapshot; a log that starts right after it | `SnapshotTest.followerCatchesUpAfterCrashAtAnyStep`, `SnapshotTest.restartBetweenPromotionAndLogResetKeepsTheSnapshot` (raft). **New:** `RecoveryTest.followerCatchesUpFromARepeatedSnapshotAtTheStartOfTheLeadersLog` |
| 22 | A job stream after a fast restart or a one-sided suspicion | **New:** `RecoveryTest.jobStreamRegistersAgainAfterAOneWayCutAndAFastRestart`. The earlier test's workers reconnect every 2 to 10 s, which would hide a lost registration |
| 23 | A lost activation with a two-hour timeout | `FailoverTest.jobWithLostPushAndTwoHourTimeoutIsDeliveredPromptly`. If the gateway's node or the client's connection dies after the send, delivery is unknown and the job does wait |
| 24 | A completion under an expired lease | **Cannot apply:** the 8.9 protocol's completion has only the job key. The first completion wins: `JobTest.firstCompletionWinsAfterATimeoutAndItsRetrySucceeds` (engine) |
| 25 | The leader dies between commit and response | `FailoverTest.commandAppliesOnceWhenLeaderDiesBetweenCommitAndResponse` |
| 26 | A lost correlation acknowledgement, with the subscription still open | `FailoverTest.messagesCorrelateOnceWhenHalfOfTheSlotCommandsAreLost` |
| 27 | The source or the target fails at the change of owner | **New:** `SlotMoveTest.moveSurvivesTheDeathOfALeader`, one leader per run, and `HandoffRuleTest.sourceAndThenTargetFailAtTheChangeOfOwner` |
| 28 | A freeze with writes in flight; an aborted move | **New:** `HandoffRuleTest.writesAroundASlowReleaseAreMoved`, `HandoffRuleTest.cancellationAfterTheReleaseCompletesTheMove`. `TopologyChangeTest.cancelledResizeLeavesNoSlotFrozen` |
| 29 | A crash, or early Raft messages, while a partition is created | `TopologyChangeTest.resizeFinishesWhenAllNodesCrashWhileCreatingPartitions`; `MembershipTest.creationSurvivesCrashAtEveryStepAndEarlyMessages` (raft) |
| 30 | A restart with another partition count in the settings | `BootstrapTest.restartWithAnotherPartitionCountChangesNoRouting` (control) |

## Faults during a resize

The first tests of a move ran the general workload, which has 1/128 of its state in the slots of one move. A leader killed
at a step of the first move therefore often had nothing to lose. `SlotMoveScenario` puts its clients into those slots:

- four writers that read back each acknowledged value;
- three publishers with TTL 0: instance and key in the moving slots, only the instance, and only the key;
- on each of the nine gateways, a creation that waits for its result until the move has ended.

| Case | Test |
| --- | --- |
| The source, target or control leader dies at each of 12 steps, from the order to the report of the deletion | `SlotMoveTest.moveSurvivesTheDeathOfALeader`: 36 runs |
| TTL 0, messages across slots, waiting calls and a deployment during a move | Each of those runs |
| A deployment that the target lacks | `HandoffRuleTest.instanceOfADeploymentThatTheTargetLacksStaysUsable` |
| 16 to 64 partitions and back | `TopologyChangeTest.growsFrom16To64PartitionsAndBack` |
| Away and back, with old chunks still arriving | `HandoffRuleTest.oldChunksChangeNothingAfterAMoveAwayAndBack`, `TopologyChangeTest.slotsMoveAwayAndBackWhileOldChunksStillArrive` |

None of the new tests found a defect in the product.
