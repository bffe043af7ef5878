package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoterRecoveryTest {
  private final TestCluster cluster = TestCluster.start(3);

  /** Commits entries on nodes 0 and 1 only, damages the disk of node 1, and stops node 0. */
  private static void damageOneOfTwoCopies(TestCluster cluster, boolean wipe) {
    TestNode damaged = cluster.getNode(1);
    TestNode.Backup backup = damaged.createBackup();
    cluster.network.isolateNodes(List.of(2));
    cluster.runForMillis(20);
    cluster.waitForWrites();
    cluster.getNode(0).killProcess();
    damaged.killProcess();
    cluster.runForMillis(10);
    if (wipe) {
      damaged.wipeDisk();
      cluster.setTarget(0, 1, 2);
    } else {
      damaged.restoreDisk(backup);
    }
    cluster.network.healLinks();
    damaged.start();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedDiskElectsNobodyUntilTheOtherCopyReturns(boolean wipe) {
    damageOneOfTwoCopies(cluster, wipe);
    cluster.assertNoWritesForMillis(10_000);
    assertThat(cluster.getNode(1).getStatus().admitted()).isFalse();
    cluster.getNode(0).start();
    cluster.verifyStores();
  }

  @Test
  void plainRestartOfAnOldDiskLosesWrites() {
    TestCluster plain = TestCluster.start(1, TestCluster.SETTINGS.withPlainRestarts(true), 3);
    damageOneOfTwoCopies(plain, false);
    assertThatThrownBy(plain::waitForWrites).hasMessageFindingMatch("is lost|Conflicting");
  }

  @Test
  void admittedReplicaElectsNoLogBehindTheBestAnswer() {
    damageOneOfTwoCopies(cluster, false);
    cluster.dropMessages(
        message -> message.getSender().getNodeId() == 0 && message.hasVoteRequest());
    cluster.getNode(0).start();
    cluster.waitUntil(
        "node 1 is admitted",
        () ->
            cluster.getNode(1).findStatus(0) != null && cluster.getNode(1).getStatus().admitted());
    cluster.getNode(0).killProcess();
    cluster.assertNoWritesForMillis(5_000);
  }

  @Test
  void restartWaitsForAbsentVoterUntilTheDiskIsConfirmed() {
    TestNode restarted = cluster.getNode(1);
    cluster.getNode(2).killProcess();
    restarted.restartProcess();
    cluster.runForMillis(100);
    cluster.assertNoWritesForMillis(5_000);
    assertThat(restarted.getStatus().awaitedNodeIds()).containsExactly(2);
    restarted.executeTask(restarted.host::confirmDisk);
    cluster.waitForWrites();
  }

  @Test
  void plainRestartDoesNotWaitForAbsentVoter() {
    TestCluster plain = TestCluster.start(1, TestCluster.SETTINGS.withPlainRestarts(true), 3);
    plain.getNode(2).killProcess();
    plain.getNode(1).restartProcess();
    plain.waitForWrites();
  }

  @Test
  void openingReplicaDoesNotAnswerAsEmpty() {
    cluster.getNode(0).restartProcess();
    cluster.getNode(0).process.setDiskStalled(true);
    cluster.getNode(1).restartProcess();
    cluster.runForMillis(3_000);
    assertThat(cluster.getNode(1).getStatus().awaitedNodeIds()).containsExactly(0);
  }

  @Test
  void groupRestartsWithoutMetadataAndWithOneWipedDisk() {
    cluster.nodes.forEach(node -> node.stop(Termination.POWER_LOSS));
    cluster.getNode(0).wipeDisk();
    cluster.nodes.forEach(node -> node.setReceivingMetadata(false));
    cluster.nodes.forEach(TestNode::start);
    cluster.waitForWrites();
  }

  @Test
  void logWithoutItsTermNeverRunsBelowItsLastEntry() {
    TestNode node = cluster.getNode(1);
    long term = node.getStatus().term();
    cluster.network.isolateNodes(List.of(1));
    node.killProcess();
    node.logStorage.eraseTerm(0);
    node.start();
    cluster.waitUntil("the replica is open", () -> node.findStatus(0) != null);
    assertThat(node.getStatus().term()).isEqualTo(term);
    assertThat(node.getStatus().admitted()).isFalse();
    cluster.network.healLinks();
    cluster.verifyStores();
  }

  @Test
  void removedVotersReferAnOldDiskToTheirSuccessors() {
    TestCluster large = TestCluster.start(5);
    TestNode node = large.getNode(0);
    TestNode.Backup backup = node.createBackup();
    large.setTarget(0, 3, 4);
    large.waitForConvergence();
    large.getNode(3).killProcess();
    node.killProcess();
    node.restoreDisk(backup);
    node.setReceivingMetadata(false);
    large.network.setLinkCut(4, 0, true);
    node.start();
    large.runForMillis(2_000);
    assertThat(node.getStatus().awaitedNodeIds()).containsExactly(3, 4);
  }
}
