package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Group;
import io.tierflow.raft.core.Configurations;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private final TestCluster cluster = TestCluster.start(6);

  @Test
  void replacesAllVoters() {
    cluster.setTarget(3, 4, 5);
    cluster.verifyStores();
    assertThat(cluster.findLeader().nodeId).isEqualTo(3);
    assertThat(cluster.getNode(0).stateStorage.getStores()).isEmpty();
    assertThat(cluster.getNode(0).logStorage.getDurableEntries(0)).isEmpty();
  }

  @Test
  void shrinksToOneVoterAndGrowsAgain() {
    cluster.setTarget(2);
    cluster.waitForConvergence();
    cluster.setTarget(0, 1, 2);
    cluster.verifyStores();
  }

  @Test
  void isolatedLeaderCannotRemoveTheOtherVoters() {
    cluster.nodes.forEach(node -> node.setReceivingMetadata(node.nodeId == 0));
    cluster.network.isolateNodes(List.of(0));
    cluster.setTarget(0);
    cluster.runForMillis(3_000);
    cluster.waitForWrites();
    assertThat(cluster.getNode(0).sessionsByGroupId).isEmpty();
    assertThat(cluster.getGroup().getMetadata().getCommitted().getEpoch()).isEqualTo(1);
    cluster.nodes.forEach(node -> node.setReceivingMetadata(true));
    cluster.network.healLinks();
    cluster.verifyStores();
  }

  @Test
  void addsFourthVoterWhileOneIsDownWithoutElection() {
    long term = cluster.getNode(0).getStatus().term();
    cluster.getNode(2).killProcess();
    cluster.setTarget(0, 1, 2, 3);
    cluster.waitUntil(
        "epoch 2 commits", () -> cluster.getGroup().getMetadata().getCommitted().getEpoch() == 2);
    cluster.waitForWrites();
    assertThat(cluster.getNode(0).getStatus().term()).isEqualTo(term);
  }

  @Test
  void neverPromotesLearnerWhoseDiskWasReplaced() {
    TestNode learner = cluster.getNode(3);
    cluster.getNode(4).killProcess();
    cluster.setTarget(0, 3, 4);
    cluster.waitUntil(
        "node 3 catches up",
        () -> learner.findStatus(0) != null && learner.getStatus().appliedIndex() > 1);
    cluster.runForMillis(500);
    learner.killProcess();
    learner.wipeDisk();
    learner.start();
    cluster.getNode(4).start();
    cluster.runForMillis(5_000);
    assertThat(learner.findStatus(0)).isNull();
    assertThat(Configurations.getNodeIds(cluster.getNode(0).getStatus().voters()))
        .containsExactly(0, 1, 2);
    cluster.setTarget(0, 3, 4);
    cluster.verifyStores();
  }

  @Test
  void addsVoterAgainBeforeItsRemovalCommitted() {
    cluster.setTarget(0, 1, 3);
    cluster.setTarget(0, 1, 2);
    cluster.verifyStores();
    assertThat(cluster.getNode(2).getStatus().voters().getLast().getEpoch()).isEqualTo(3);
  }

  @Test
  void restoresAnOutgoingVoterThatStillVotes() {
    cluster.getNode(3).killProcess();
    cluster.setTarget(0, 1, 3);
    cluster.runForMillis(1_000);
    cluster.getGroup().restoreInitialTarget();
    cluster.waitUntil(
        "epoch 3 commits", () -> cluster.getGroup().getMetadata().getCommitted().getEpoch() == 3);
    assertThat(cluster.getNode(0).getStatus().voters())
        .isEqualTo(cluster.getGroup().getMetadata().getInitial().getReplicasList());
  }

  @Test
  void ignoresATargetThatRestoresARemovedVoter() {
    cluster.getNode(2).setReceivingMetadata(false);
    cluster.setTarget(0, 1, 3);
    cluster.waitUntil(
        "epoch 2 commits", () -> cluster.getGroup().getMetadata().getCommitted().getEpoch() == 2);
    cluster.getGroup().restoreInitialTarget();
    cluster.runForMillis(3_000);
    assertThat(Configurations.getNodeIds(cluster.getNode(0).getStatus().voters()))
        .containsExactly(0, 1, 3);
  }

  @Test
  void addsTwoVotersAgainOfWhichOneLostItsOldReplica() {
    TestCluster newCluster = new TestCluster(1, TestCluster.SETTINGS, 5, 5, 1);
    TestNode node = newCluster.getNode(4);
    node.setReceivingMetadata(false);
    newCluster.waitForWrites();
    newCluster.setTarget(0, 1, 2);
    newCluster.setTarget(0, 1, 2, 3, 4);
    // Node 4 creates its new replica without ever having created the old one.
    Group metadata = newCluster.getGroup().getMetadata();
    node.executeTask(() ->
        node.host.reconcileGroup(metadata.toBuilder().setCommitted(metadata.getTarget()).build()));
    newCluster.verifyStores();
  }

  @Test
  void outdatedMetadataDoesNotCreateRemovedReplicaAgain() {
    TestNode node = cluster.getNode(2);
    cluster.setTarget(0, 1, 3);
    cluster.waitForConvergence();
    cluster.runForMillis(100);
    node.setReceivingMetadata(false);
    node.restartProcess();
    node.executeTask(() -> node.host.reconcileGroup(cluster.getGroup().versions.getFirst()));
    cluster.runForMillis(1_000);
    assertThat(node.findStatus(0)).isNull();
  }

  @Test
  void retirementEndsTheSessionAndDeletesAllReplicas() {
    cluster.getGroup().retireGroup();
    cluster.runForMillis(1_000);
    assertThat(cluster.findLeader()).isNull();
    assertThat(cluster.nodes)
        .allMatch(node -> node.findStatus(0) == null && node.stateStorage.getStores().isEmpty());
  }

  @Test
  void creationSurvivesCrashAtEveryStepAndEarlyMessages() {
    for (int eventCount = 0; eventCount < 150; eventCount += 2) {
      TestCluster newCluster = new TestCluster(eventCount, TestCluster.SETTINGS, 3, 3, 1);
      newCluster.getNode(2).setReceivingMetadata(false);
      newCluster.runForEvents(eventCount);
      newCluster.getNode(0).restartProcess();
      newCluster.waitForWrites();
      newCluster.getNode(2).setReceivingMetadata(true);
      newCluster.verifyStores();
    }
  }

  @Test
  void tombstoneSurvivesCrashAtEveryStepOfARestart() {
    TestNode node = cluster.getNode(2);
    cluster.setTarget(0, 1, 3);
    cluster.waitForConvergence();
    cluster.runForMillis(100);
    node.setReceivingMetadata(false);
    for (int attempt = 0; attempt < 300; attempt++) {
      node.restartProcess();
      cluster.runForEvents(attempt % 15);
    }
    node.executeTask(() -> node.host.reconcileGroup(cluster.getGroup().versions.getFirst()));
    cluster.runForMillis(1_000);
    assertThat(node.findStatus(0)).isNull();
  }
}
