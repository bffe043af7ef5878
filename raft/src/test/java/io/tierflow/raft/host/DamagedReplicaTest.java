package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.core.ReplicaLog;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 leads at the start of each test. */
class DamagedReplicaTest {
  @ParameterizedTest
  @CsvSource({"0, false, true", "0, true, true", "1, false, true", "1, true, false"})
  void snapshotReplacesTheStoreOfAReplicaThatStaysAdmitted(
      int nodeId, boolean hasFailedRead, boolean isLoaded) {
    TestCluster cluster = TestCluster.start(3);
    cluster.setLoadEnabled(isLoaded);
    cluster.runForMillis(500);
    TestNode node = cluster.getNode(nodeId);
    SimulatedNetwork.Filter filter = cluster.dropMessages(RaftMessage::hasSnapshotChunk);
    damageStore(node, hasFailedRead);
    cluster.runForMillis(1_000);
    assertThat(cluster.findLeader()).isNotNull().isNotSameAs(node);
    assertThat(node.getStatus().admitted()).isTrue();
    assertThat(isDamaged(node)).as("the store stays until its replacement is complete").isTrue();

    cluster.network.removeFilter(filter);
    cluster.waitUntil("the store is replaced", () -> !isDamaged(node));
    cluster.setLoadEnabled(true);
    cluster.verifyStores();
  }

  @Test
  void failedReadEndsTheSessionBeforeItsContinuationRuns() {
    TestCluster cluster = TestCluster.start(3);
    TestNode leader = cluster.getNode(0);
    boolean[] hadSession = {true};
    damageStore(leader, true);
    leader.executeTask(() -> hadSession[0] = leader.sessionsByGroupId.containsKey(0));
    cluster.runForMillis(10);
    assertThat(hadSession[0]).isFalse();
  }

  /** Only the damaged replica and a dead one hold the newest committed entries. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedReplicaPassesItsLogToTheOnlyIntactOne(boolean hasFailedRead) {
    TestCluster cluster = startWithLongLogs();
    SimulatedNetwork.Filter filter =
        cluster.dropMessages(
            message -> message.hasAppend() && message.getReceiver().getNodeId() == 2);
    cluster.waitForWrites();
    cluster.getNode(1).killProcess();
    damageStore(cluster.getNode(0), hasFailedRead);
    cluster.runForMillis(1);
    cluster.network.removeFilter(filter);
    cluster.waitUntil("node 2 leads", () -> cluster.findLeader() == cluster.getNode(2));
    cluster.waitUntil("the store is replaced", () -> !isDamaged(cluster.getNode(0)));
    cluster.waitForWrites();
    cluster.getNode(1).start();
    cluster.verifyStores();
  }

  @Test
  @ExpectedFailure(message = "writes without an intact replica")
  void twoDamagedReplicasKeepCommitting() {
    TestCluster cluster = startWithoutIntactReplica();
    long acknowledgedCount = cluster.getGroup().getAcknowledgedCount();
    cluster.runForMillis(2_000);

    assertThat(cluster.getGroup().getAcknowledgedCount())
        .as("writes without an intact replica")
        .isGreaterThan(acknowledgedCount);
  }

  @Test
  void intactReplicaThatReturnsRepairsTwoDamagedOnes() {
    TestCluster cluster = startWithoutIntactReplica();
    cluster.getNode(2).start();

    cluster.waitUntil(
        "the stores are replaced",
        () -> cluster.nodes.stream().noneMatch(DamagedReplicaTest::isDamaged));
    cluster.waitForWrites();
    cluster.verifyStores();
  }

  /** Runs until the backlog of the damaged follower is full. */
  private static TestCluster startWithoutIntactReplica() {
    TestCluster cluster = startWithLongLogs();
    cluster.getNode(2).killProcess();
    damageStore(cluster.getNode(0), false);
    damageStore(cluster.getNode(1), false);
    cluster.runForMillis(240_000);
    return cluster;
  }

  @Test
  void replicaThatLostItsStoreKeepsItsTermAndLog() {
    TestCluster cluster = TestCluster.start(3);
    cluster.runForMillis(3_000);
    cluster.verifyStores();
    TestNode node = cluster.getNode(1);
    ReplicaStatus before = node.getStatus();
    cluster.nodes.forEach(TestNode::killProcess);
    node.stateStorage.wipeStores();
    node.start();
    cluster.runForMillis(100);
    assertThat(node.getStatus().term()).isEqualTo(before.term());
    assertThat(node.getStatus().lastIndex()).isEqualTo(before.lastIndex());
  }

  /** The intact voter needs the damaged one's vote, and cannot get it with its shorter log. */
  @Test
  void voterThatLostItsStoreStillKnowsItsConfiguration() {
    TestCluster cluster = startWithTwoVoters();
    SimulatedNetwork.Filter filter = cluster.dropMessages(RaftMessage::hasAppend);
    cluster.runForMillis(200);
    assertThat(cluster.getNode(0).getStatus().lastIndex())
        .isGreaterThan(cluster.getNode(1).getStatus().lastIndex());
    cluster.nodes.subList(0, 2).forEach(TestNode::killProcess);
    cluster.network.removeFilter(filter);

    cluster.getNode(0).stateStorage.wipeStores();
    cluster.nodes.forEach(TestNode::start);

    cluster.waitForWrites();
    cluster.verifyStores();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedVoterAcknowledgesEntriesDuringItsSnapshot(boolean hasFailedRead) {
    TestCluster cluster = startWithTwoVoters();
    SimulatedNetwork.Filter filter =
        cluster.dropMessages(message -> message.getSnapshotChunk().getLast());
    damageStore(cluster.getNode(1), hasFailedRead);
    cluster.runForMillis(1_000);
    long acknowledgedCount = cluster.getGroup().getAcknowledgedCount();

    cluster.runForMillis(1_000);

    assertThat(cluster.getGroup().getAcknowledgedCount()).isGreaterThan(acknowledgedCount);
    assertThat(isDamaged(cluster.getNode(1))).isTrue();
    cluster.network.removeFilter(filter);
    cluster.waitUntil("the store is replaced", () -> !isDamaged(cluster.getNode(1)));
    cluster.waitForWrites();
    cluster.getNode(2).start();
    cluster.verifyStores();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedFollowerKeepsABoundedBacklogOnDiskOnly(boolean hasFailedRead) {
    TestCluster cluster = TestCluster.start(3);
    SimulatedNetwork.Filter filter = cluster.dropMessages(RaftMessage::hasSnapshotChunk);
    damageStore(cluster.getNode(1), hasFailedRead);

    exceedBacklogBytes(cluster);

    ReplicaLog log = cluster.getNode(1).host.getReplicas().getFirst().getLog();
    assertThat(log.getCommitIndex() - log.getAppliedIndex()).isGreaterThanOrEqualTo(32);
    assertThat(log.getLastIndex()).isLessThan(cluster.getNode(0).getStatus().lastIndex());
    assertThat(log.getCachedEntries(log.getCommitIndex(), log.getCommitIndex(), 1).size())
        .as("cached committed entries")
        .isZero();
    cluster.network.removeFilter(filter);
    cluster.setLoadEnabled(true);
    cluster.verifyStores();
  }

  @Test
  void repairedFollowerAppliesTheBacklogThatFollowsItsSnapshot() {
    TestCluster cluster = startWithLongLogs();
    SimulatedNetwork.Filter filter =
        cluster.dropMessages(message -> message.getSnapshotChunk().getLast());
    damageStore(cluster.getNode(1), false);
    cluster.runForMillis(1_000);
    exceedBacklogBytes(cluster);

    cluster.network.removeFilter(filter);

    cluster.setLoadEnabled(true);
    cluster.verifyStores();
  }

  @Test
  void repairedFollowerReceivesNoEntryThatItsSnapshotContains() {
    TestCluster cluster = startWithLongLogs();
    SimulatedNetwork.Filter filter = cluster.dropMessages(RaftMessage::hasSnapshotChunk);
    damageStore(cluster.getNode(1), false);
    exceedBacklogBytes(cluster);
    long snapshotIndex = cluster.getNode(0).getStatus().appliedIndex();
    List<Long> sentIndexes = new ArrayList<>();
    cluster.network.addFilter((_, _, envelope) -> {
      envelope
          .getRaft()
          .getAppend()
          .getEntriesList()
          .forEach(entry -> sentIndexes.add(entry.getIndex()));
      return SimulatedNetwork.Filter.PASS;
    });

    cluster.network.removeFilter(filter);
    cluster.setLoadEnabled(true);
    cluster.verifyStores();

    assertThat(sentIndexes).isNotEmpty().allMatch(index -> index > snapshotIndex);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorWithAnUnreadableStoreDoesNotBecomeTheOnlyVoter(boolean isDamageKnown) {
    TestCluster cluster = startWithTwoVoters();
    TestNode survivor = cluster.getNode(0);
    cluster.nodes.subList(0, 2).forEach(TestNode::killProcess);
    if (isDamageKnown) {
      survivor.stateStorage.wipeStores();
    }
    survivor.start();
    cluster.runForMillis(1_000);

    survivor.executeTask(() -> survivor.host.continueWithout(1, true, Set.of()));
    cluster.runForMillis(1_000);
    damageStore(survivor, true);
    survivor.executeTask(() -> survivor.host.confirmDisk());
    cluster.runForMillis(5_000);

    assertThat(survivor.getStatus().voters()).hasSize(2);
    cluster.nodes.subList(1, 3).forEach(TestNode::start);
    cluster.verifyStores();
  }

  @Test
  void damagedSurvivorKeepsRunningIfAReadFailsBeforeThePromotion() {
    TestCluster cluster = startWithTwoVoters();
    TestNode survivor = cluster.getNode(0);
    cluster.getNode(1).killProcess();
    damageStore(survivor, false);
    cluster.runForMillis(5_000);
    survivor.executeTask(() -> survivor.host.continueWithout(1, true, Set.of()));
    cluster.waitForWrites();

    damageStore(survivor, true);

    assertThatCode(() -> cluster.runForMillis(1_000)).doesNotThrowAnyException();
  }

  /** Node 1 is the excluded voter, and node 2 the demoted one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soleVoterWithAnUnreadableStorePromotesTheReplicaThatRepairsIt(int returningNodeId) {
    TestCluster cluster = startWithLongLogs();
    TestNode survivor = cluster.getNode(0);
    cluster.getNode(2).killProcess();
    cluster.runForMillis(15_000);
    cluster.getNode(1).killProcess();
    cluster.runForMillis(5_000);
    survivor.executeTask(() -> survivor.host.continueWithout(1, true, Set.of()));
    cluster.waitForWrites();
    damageStore(survivor, true);
    cluster.runForMillis(10_000);

    cluster.getNode(returningNodeId).start();

    cluster.waitUntil("the store is replaced", () -> !isDamaged(survivor));
    cluster.waitForWrites();
    cluster.getNode(3 - returningNodeId).start();
    cluster.verifyStores();
  }

  @Test
  void twoVotersWithUnreadableStoresPromoteTheReplicaThatRepairsThem() {
    TestCluster cluster = startWithLongLogs();
    cluster.getNode(2).killProcess();
    cluster.runForMillis(15_000);
    assertThat(cluster.getNode(0).getStatus().voters()).hasSize(2);
    cluster.nodes.subList(0, 2).forEach(node -> damageStore(node, true));
    cluster.runForMillis(10_000);

    cluster.getNode(2).start();

    cluster.waitUntil(
        "the stores are replaced",
        () -> cluster.nodes.stream().noneMatch(DamagedReplicaTest::isDamaged));
    cluster.waitForWrites();
    cluster.verifyStores();
  }

  @Test
  void intactReplicaRepairsVotersWhoseReadsFailDuringItsDemotion() {
    TestCluster cluster = startWithLongLogs();
    cluster.getNode(2).killProcess();
    ReplicaLog log = cluster.getNode(0).host.getReplicas().getFirst().getLog();
    cluster.waitUntil(
        "the joint configuration commits",
        () -> log.getCommittedConfiguration().getOutgoingVotersCount() > 0);
    cluster.nodes.subList(0, 2).forEach(node -> damageStore(node, true));
    cluster.runForMillis(10_000);

    cluster.getNode(2).start();

    assertWritesResume(cluster, "writes after the return of the intact replica");
  }

  @Test
  void leaderWithAnUnreadableStoreDoesNotRemoveTheOnlyIntactReplica() {
    TestCluster cluster = TestCluster.start(4);
    ReplicaLog log = cluster.getNode(0).host.getReplicas().getFirst().getLog();
    cluster.setTarget(0, 1, 3);
    cluster.waitUntil(
        "the joint configuration commits",
        () -> log.getCommittedConfiguration().getOutgoingVotersCount() > 0);
    cluster.getNode(3).killProcess();
    cluster.nodes.subList(0, 2).forEach(node -> damageStore(node, true));

    cluster.runForMillis(10_000);

    assertThat(log.getCommittedConfiguration().getOutgoingVotersCount()).isEqualTo(3);
  }

  @Test
  void demotedReplicaRepairsAnUnreadableSurvivor() {
    TestCluster cluster = startWithLongLogs();
    cluster.getNode(2).killProcess();
    cluster.runForMillis(15_000);
    assertThat(cluster.getNode(0).getStatus().voters()).hasSize(2);
    cluster.getNode(1).killProcess();
    damageStore(cluster.getNode(0), true);
    cluster.getNode(2).start();
    cluster.runForMillis(5_000);

    for (TestNode node : List.of(cluster.getNode(0), cluster.getNode(2))) {
      node.executeTask(() -> node.host.continueWithout(1, false, Set.of()));
    }

    assertWritesResume(cluster, "writes without the lost voter");
  }

  @Test
  @ExpectedFailure(message = "writes of the unreadable survivor")
  void unreadableSurvivorServesWithoutTheOtherReplicas() {
    TestCluster cluster = startWithLongLogs();
    cluster.getNode(2).killProcess();
    cluster.runForMillis(15_000);
    cluster.getNode(1).killProcess();
    TestNode survivor = cluster.getNode(0);
    damageStore(survivor, true);
    cluster.runForMillis(5_000);

    survivor.executeTask(() -> survivor.host.continueWithout(1, true, Set.of()));

    assertWritesResume(cluster, "writes of the unreadable survivor");
  }

  @Test
  @ExpectedFailure(message = "writes beyond the log's retention")
  void commitsContinueDuringARepairThatOutlastsTheLog() {
    TestCluster cluster = startWithLongLogs();
    cluster.getNode(2).killProcess();
    cluster.dropMessages(RaftMessage::hasSnapshotChunk);
    damageStore(cluster.getNode(1), false);
    exceedBacklogBytes(cluster);
    cluster.setLoadEnabled(true);
    cluster.waitForWrites();

    cluster.getNode(1).logStorage.setRetainedEntryCount(1);
    cluster.runForMillis(1_000);

    assertWritesResume(cluster, "writes beyond the log's retention");
  }

  private static void assertWritesResume(TestCluster cluster, String description) {
    long acknowledgedCount = cluster.getGroup().getAcknowledgedCount();
    cluster.runForMillis(60_000);
    assertThat(cluster.getGroup().getAcknowledgedCount())
        .as(description)
        .isGreaterThan(acknowledgedCount);
  }

  @Test
  void leaderWithAnUnreadableStoreHandsOverAsSoonAsItsSuccessorHasTheLog() {
    TestCluster cluster = startWithLongLogs();
    SimulatedNetwork.Filter filter =
        cluster.dropMessages(
            message -> message.hasAppend() && message.getReceiver().getNodeId() == 2);
    cluster.waitForWrites();
    cluster.getNode(1).killProcess();
    damageStore(cluster.getNode(0), true);
    cluster.runForMillis(60_000);

    cluster.network.removeFilter(filter);
    cluster.runForMillis(1_000);

    assertThat(cluster.findLeader()).isSameAs(cluster.getNode(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsThatNeedADamagedFollowerContinueUpToTheLimitOfItsLog(boolean hasFailedRead) {
    TestCluster cluster = startWithLongLogs();
    TestNode follower = cluster.getNode(1);
    cluster.getNode(2).killProcess();
    SimulatedNetwork.Filter filter = cluster.dropMessages(RaftMessage::hasSnapshotChunk);
    damageStore(follower, hasFailedRead);
    exceedBacklogBytes(cluster);
    cluster.setLoadEnabled(true);
    cluster.waitForWrites();

    follower.logStorage.setRetainedEntryCount(1);
    cluster.runForMillis(1_000);
    cluster.assertNoWritesForMillis(1_000);

    cluster.network.removeFilter(filter);
    cluster.waitForWrites();
    cluster.getNode(2).start();
    cluster.verifyStores();
  }

  @Test
  void damagedFollowerThatNoCommitNeedsKeepsTheUsualBacklog() {
    TestCluster cluster = startWithLongLogs();
    cluster.dropMessages(RaftMessage::hasSnapshotChunk);
    damageStore(cluster.getNode(1), false);

    exceedBacklogBytes(cluster);

    assertThat(cluster.getNode(1).getStatus().lastIndex())
        .isLessThan(cluster.getNode(0).getStatus().commitIndex());
  }

  private static TestCluster startWithLongLogs() {
    TestCluster cluster = TestCluster.start(3);
    cluster.nodes.forEach(node -> node.logStorage.setRetainedEntryCount(100_000));
    return cluster;
  }

  /** Replaces the load by 48 entries of 1 MiB. */
  private static void exceedBacklogBytes(TestCluster cluster) {
    cluster.setLoadEnabled(false);
    TestNode leader = cluster.getNode(0);
    for (int i = 0; i < 48; i++) {
      leader.executeTask(
          () -> cluster.getGroup().proposeWrite(leader.sessionsByGroupId.get(0), 1 << 20));
      cluster.runForMillis(30);
    }
    cluster.runForMillis(500);
  }

  /** Runs until the logs have dropped the demotion of node 2. */
  private static TestCluster startWithTwoVoters() {
    TestCluster cluster = TestCluster.start(3);
    cluster.getNode(2).killProcess();
    cluster.runForMillis(30_000);
    assertThat(cluster.getNode(0).getStatus().voters()).hasSize(2);
    return cluster;
  }

  @Test
  void peerGetsASnapshotInsteadOfAnEntryThatIsCorruptOnTheLeader() {
    TestCluster cluster = TestCluster.start(3);
    TestNode leader = cluster.getNode(0);
    leader.logStorage.setRetainedEntryCount(100_000);
    cluster.getNode(2).killProcess();
    leader.logStorage.corruptEntry(leader.getStatus().lastIndex() + 5);
    cluster.runForMillis(5_000);
    long term = leader.getStatus().term();
    cluster.getNode(2).start();
    cluster.verifyStores();
    assertThat(leader.getStatus().term()).isEqualTo(term);
  }

  @Test
  void onlyReplicaServesUntilAReadFails() {
    TestCluster cluster = new TestCluster(1, TestCluster.SETTINGS, 1, 1, 1);
    cluster.waitForWrites();
    damageStore(cluster.getNode(0), false);
    cluster.waitForWrites();
    damageStore(cluster.getNode(0), true);
    assertThatThrownBy(() -> cluster.runForMillis(10))
        .hasStackTraceContaining("is damaged and has no other replica");
  }

  private static void damageStore(TestNode node, boolean hasFailedRead) {
    node.stateStorage.openStore(0).simulateDamage(hasFailedRead);
  }

  private static boolean isDamaged(TestNode node) {
    return node.stateStorage.openStore(0).isDamaged();
  }
}
