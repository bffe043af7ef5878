package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
  @Test
  void newNodeWaitsForItsAdmissionAndThenTakesItsShare() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 8);
    TestNode added = cluster.createNode();
    added.start();
    cluster.waitForResponse(
        cluster.submitAsync(
            cluster.nodes.getFirst(), TestCluster.createAddNode(added.id, "other:1")));
    cluster.runSeconds(5);
    assertThat(added.metadata.getIndex()).isZero();

    cluster.waitForResponse(
        cluster.submitAsync(
            cluster.nodes.getFirst(),
            TestCluster.createAddNode(added.id, TestCluster.getAddress(added.id))));
    cluster.runSeconds(30);

    assertThat(cluster.getOperations()).isEmpty();
    assertThat(cluster.getPartitions())
        .filteredOn(group -> Groups.isHostedBy(group, added.id))
        .hasSize(6);
    assertThat(added.partitionById).hasSize(2);
  }

  @Test
  void drainsAndRemovesTheControlLeader() {
    TestCluster cluster = TestCluster.startCluster(2, 5, 6);
    int nodeId = cluster.getLeader(0).id;
    cluster.expectOk(ControlRequest.newBuilder().setDrainNodeId(nodeId).build());
    assertThat(cluster.getOperations())
        .extracting(ControlOperation::getKind)
        .contains(ControlOperation.Kind.DRAIN_NODE);
    cluster.waitUntil(
        "drained",
        () -> cluster.getMetadata().getMembers(nodeId).getState() == Member.State.DRAINED,
        TestCluster.TIMEOUT);
    assertThat(cluster.getMetadata().getGroupsList())
        .noneMatch(group -> Groups.isHostedBy(group, nodeId));
    assertThat(cluster.getMetadata().getGroups(0).getCommitted().getReplicasCount()).isEqualTo(3);

    ControlResponse response =
        cluster.waitForResponse(
            cluster.submitAsync(cluster.nodes.get(nodeId), createRemove(nodeId)));
    cluster.runSeconds(10);
    assertThat(response.getStatus()).isEqualTo(ControlResponse.Status.OK);
    assertThat(cluster.nodes.get(nodeId).metadata.getMembersCount()).isEqualTo(4);
    assertThat(cluster.getOperations()).isEmpty();
  }

  @Test
  void aDeadControlLeaderReceivesNoReplicaBeforeItIsMarkedDown() {
    TestCluster cluster = TestCluster.startCluster(2, 5, 10);
    TestNode dead = cluster.getLeader(0);
    long replicaCount = countTargetReplicas(cluster, dead.id);
    dead.killProcess();
    cluster.expectOk(ControlRequest.newBuilder().setDrainNodeId((dead.id + 1) % 5).build());
    cluster.runSeconds(5);

    assertThat(countTargetReplicas(cluster, dead.id)).isLessThanOrEqualTo(replicaCount);
  }

  private static long countTargetReplicas(TestCluster cluster, int nodeId) {
    return cluster.getPartitions().stream()
        .filter(group -> Groups.getNodeIds(group.getTarget()).contains(nodeId))
        .count();
  }

  @Test
  void replacesADeadNodeOnlyAfterTheDelay() {
    TestCluster cluster =
        new TestCluster(
                3,
                4,
                settings -> settings.withInitialPartitions(8, 3).withReplacementDelayMillis(20_000))
            .startNodes();
    List<Assignment> targets =
        cluster.getMetadata().getGroupsList().stream().map(Group::getTarget).toList();
    cluster.nodes.getFirst().killProcess();
    cluster.runSeconds(18);

    assertThat(cluster.getMetadata().getGroupsList())
        .extracting(Group::getTarget)
        .isEqualTo(targets);

    cluster.runSeconds(20);
    assertThat(cluster.getMetadata().getGroupsList())
        .noneMatch(group -> Groups.isHostedBy(group, 0))
        .allMatch(group -> group.getCommitted().getReplicasCount() == 3);
  }

  @Test
  void replacementDelayContinuesAcrossControlLeaders() {
    TestCluster cluster = startClusterWithDelay(60_000);
    TestNode dead = selectNodeOutsideTheControlGroup(cluster);
    dead.killProcess();
    for (int round = 0; round < 2; round++) {
      cluster.runSeconds(25);
      restartControlLeader(cluster);
    }
    assertThat(countTargetReplicas(cluster, dead.id)).isPositive();

    cluster.runSeconds(25);
    assertThat(countTargetReplicas(cluster, dead.id)).isZero();
    assertThat(cluster.getMetadata().getMembers(dead.id).getDowntimeMillis())
        .as("the downtime stops at the delay")
        .isEqualTo(60_000);
  }

  @Test
  void replacementDelayRestartsWhenTheNodeReturns() {
    TestCluster cluster = startClusterWithDelay(60_000);
    TestNode node = selectNodeOutsideTheControlGroup(cluster);
    long replicaCount = countTargetReplicas(cluster, node.id);
    for (int round = 0; round < 2; round++) {
      node.killProcess();
      cluster.runSeconds(5);
      restartControlLeader(cluster);
      cluster.runSeconds(45);
      assertThat(countTargetReplicas(cluster, node.id)).isEqualTo(replicaCount);
      node.start();
      cluster.waitUntilSettled();
    }
  }

  private static TestCluster startClusterWithDelay(long replacementDelayMillis) {
    return new TestCluster(
            3,
            4,
            settings ->
                settings
                    .withInitialPartitions(4, 3)
                    .withReplacementDelayMillis(replacementDelayMillis))
        .startNodes();
  }

  private static TestNode selectNodeOutsideTheControlGroup(TestCluster cluster) {
    return cluster.nodes.stream()
        .filter(node -> !Groups.isHostedBy(cluster.getMetadata().getGroups(0), node.id))
        .findFirst()
        .orElseThrow();
  }

  private static void restartControlLeader(TestCluster cluster) {
    TestNode leader = cluster.getLeader(0);
    leader.killProcess();
    leader.start();
  }

  @Test
  void newNodeTakesItsShareWhileAResizeIsPaused() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 8);
    cluster.ledger.bytesPerSlot = 1 << 20;
    cluster.runSeconds(3);
    cluster.expectOk(TestCluster.createResize(4));
    cluster.expectOk(
        ControlRequest.newBuilder().setResizeAction(ControlRequest.ResizeAction.PAUSE).build());
    cluster.expectOk(TestCluster.createAddNode(3, TestCluster.getAddress(3)));
    cluster.createNode().start();
    cluster.runSeconds(30);

    assertThat(cluster.getMetadata().hasResize()).isTrue();
    assertThat(countTargetReplicas(cluster, 3)).isEqualTo(6);
  }

  @Test
  void replacesANodeOfAThreeNodeClusterForGood() {
    TestCluster cluster = TestCluster.startCluster(4, 3, 4);
    cluster.nodes.getFirst().killProcess();
    cluster.expectOk(TestCluster.createAddNode(3, TestCluster.getAddress(3)));
    cluster.expectOk(createRemove(0));
    cluster.runSeconds(3);
    cluster.createNode().start();
    cluster.runSeconds(20);

    assertThat(cluster.getMetadata().getMembersList())
        .extracting(Member::getNodeId)
        .containsExactly(1, 2, 3);
    assertThat(cluster.getMetadata().getGroupsList())
        .allSatisfy(
            group -> assertThat(Groups.getNodeIds(group.getCommitted())).containsOnly(1, 2, 3));
  }

  @Test
  void removesANodeThatDiedWhileItReceivedReplicas() {
    TestCluster cluster = TestCluster.startCluster(5, 3, 8);
    cluster.expectOk(TestCluster.createAddNode(3, TestCluster.getAddress(3)));
    TestNode added = cluster.createNode();
    added.start();
    cluster.scheduler.waitUntil(
        "a replica change",
        () -> !cluster.getPartitions().stream().allMatch(Groups::isSettled),
        TestCluster.TIMEOUT);
    added.killProcess();
    cluster.expectOk(createRemove(added.id));
    cluster.runSeconds(30);

    assertThat(cluster.getOperations()).isEmpty();
    assertThat(cluster.getPartitions())
        .allSatisfy(
            group -> assertThat(Groups.getNodeIds(group.getCommitted())).containsOnly(0, 1, 2));
  }

  @Test
  void growsFromOneNode() {
    TestCluster cluster = TestCluster.startCluster(6, 1, 3);
    cluster.expectOk(TestCluster.createAddNode(1, TestCluster.getAddress(1)));
    cluster.expectOk(TestCluster.createAddNode(2, TestCluster.getAddress(2)));
    cluster.createNode().start();
    cluster.createNode().start();
    cluster.runSeconds(20);

    assertThat(cluster.getMetadata().getGroups(0).getCommitted().getReplicasCount()).isEqualTo(3);
    assertThat(cluster.nodes).allSatisfy(node -> assertThat(node.partitionById).hasSize(1));
  }

  @Test
  void refusesUnsafeOrInvalidRequests() {
    TestCluster cluster = TestCluster.startCluster(7, 4, 4);
    cluster.expectRefusal(createRemove(9), "not a member");
    cluster.expectRefusal(TestCluster.createAddNode(1, "other:1"), "already a member");
    cluster.expectRefusal(TestCluster.createAddNode(9, TestCluster.getAddress(1)), "already has");
    cluster.expectRefusal(TestCluster.createAddNode(9, "host:70000"), "HOST:PORT");
    cluster.expectRefusal(TestCluster.createAddNode(-1, "host:1"), "negative");

    cluster.ledger.bytesPerSlot = 1 << 20;
    cluster.nodes.forEach(node -> node.control.setDiskUsage(11L << 29, 100L << 30));
    cluster.runSeconds(3);
    cluster.expectRefusal(createRemove(0), "fill the disk");
    cluster.expectRefusal(TestCluster.createResize(1), "fill the disk");

    cluster.ledger.bytesPerSlot = 0;
    cluster.nodes.get(1).killProcess();
    cluster.runSeconds(5);
    cluster.expectRefusal(createRemove(0), "endangers the quorum");
    cluster.expectOk(createRemove(1));
    cluster.expectRefusal(createRemove(0), "2 nodes would remain");
  }

  private static ControlRequest createRemove(int nodeId) {
    return ControlRequest.newBuilder().setRemoveNodeId(nodeId).build();
  }
}
