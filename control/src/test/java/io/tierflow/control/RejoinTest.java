package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.control.placement.Membership;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.MetadataTable;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that returns with an empty disk, outdated metadata or other addresses. */
class RejoinTest {
  private static final Map<Integer, String> INITIAL_MEMBERS =
      Map.of(0, "node0:1", 1, "node1:1", 2, "node2:1");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberRejoinsAfterAllOtherInitialMembersWereReplaced(boolean isWiped) {
    TestCluster cluster = startCluster(3);
    TestNode absent = cluster.nodes.getFirst();
    stopNode(cluster, absent);
    addNodes(cluster, 3);
    for (TestNode replaced : List.copyOf(cluster.nodes.subList(1, 3))) {
      cluster.expectOk(ControlRequest.newBuilder().setRemoveNodeId(replaced.id).build());
      cluster.waitUntil(
          "the removal", () -> findMember(cluster, replaced.id) == null, TestCluster.TIMEOUT);
      replaced.killProcess();
      cluster.waitUntilSettled();
    }
    if (isWiped) {
      absent.wipeDisk();
    }

    absent.start();

    cluster.waitUntilSettled();
    assertThat(absent.metadata.getMembersList())
        .extracting(Member::getNodeId)
        .containsExactly(0, 3, 4, 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void wipedInitialMembersJoinTheClusterOfLaterMembers(int initialCount) {
    TestCluster cluster = startCluster(initialCount);
    long clusterId = cluster.getMetadata().getClusterId();
    addNodes(cluster, 3);
    List<TestNode> initialNodes = cluster.nodes.subList(0, initialCount);
    for (TestNode node : initialNodes) {
      cluster.expectOk(ControlRequest.newBuilder().setDrainNodeId(node.id).build());
      cluster.waitUntil(
          "the drain",
          () -> findMember(cluster, node.id).getState() == Member.State.DRAINED,
          TestCluster.TIMEOUT);
    }

    for (TestNode node : initialNodes) {
      node.killProcess();
      node.wipeDisk();
    }
    initialNodes.forEach(TestNode::start);

    cluster.waitUntilSettled();
    assertThat(initialNodes).allMatch(node -> node.metadata.getClusterId() == clusterId);
  }

  @Test
  void nodeAtAnotherAddressActsOnlyAfterAMove() {
    TestCluster cluster = startCluster(3);
    TestNode node = cluster.nodes.get(1);
    cluster.expectRefusal(createMove(1, "moved:1"), "node 1 is up at node1:1");
    stopNode(cluster, node);
    cluster.expectRefusal(createMove(1, "node2:1"), "node 2 already has");
    cluster.expectRefusal(createMove(9, "moved:1"), "not a member");
    long publishedIndex = node.metadata.getIndex();

    restartNode(node, "moved:1", INITIAL_MEMBERS);
    assertThatThrownBy(() -> cluster.runSeconds(15))
        .hasMessageContaining(
            "has the cluster address node1:1, but this process advertises moved:1");
    assertThat(node.metadata.getIndex()).isEqualTo(publishedIndex);
    assertThat(findMember(cluster, 1).getClusterAddress()).isEqualTo("node1:1");

    node.killProcess();
    cluster.expectOk(createMove(1, "moved:1"));
    node.start();
    cluster.waitUntilSettled();
    // Its `members` is unchanged, and now names an outdated address.
    cluster.nodes.getLast().killProcess();
    cluster.nodes.getLast().start();
    cluster.runSeconds(15);
    assertThat(cluster.isSettled()).isTrue();
  }

  @Test
  void changedMembersMustAgreeWithTheRecordedAddresses() {
    TestCluster cluster = startCluster(3);
    TestNode node = cluster.nodes.get(1);
    node.killProcess();
    restartNode(node, "node1:1", Map.of(1, "node1:1", 2, "node2:1"));
    cluster.runSeconds(15);
    assertThat(cluster.isSettled()).isTrue();

    node.killProcess();
    restartNode(node, "node1:1", Map.of(1, "node1:1", 2, "other:1"));

    assertThatThrownBy(() -> cluster.runSeconds(15))
        .hasMessageContaining("'members' was changed to contain {2=other:1}");
  }

  @Test
  void changedMembersMayNameAFormerAddressOfAMovedMember() {
    TestCluster cluster = startCluster(3);
    addNodes(cluster, 1);
    Map<Integer, String> members = Map.of(0, "node0:1", 1, "node1:1", 2, "node2:1", 3, "node3:1");
    TestNode movedNode = cluster.nodes.get(1);
    for (String address : List.of("first:1", "second:1")) {
      stopNode(cluster, movedNode);
      cluster.expectOk(createMove(1, address));
      restartNode(movedNode, address, members);
      cluster.runSeconds(5);
      cluster.waitUntilSettled();
    }

    TestNode node = cluster.nodes.get(2);
    node.killProcess();
    restartNode(node, "node2:1", members);
    cluster.runSeconds(15);

    assertThat(cluster.isSettled()).isTrue();
    assertThat(findMember(cluster, 1).getClusterAddress()).isEqualTo("second:1");
  }

  @Test
  void nodeThatWasDownFindsPeersThatHaveMovedBackToFormerAddresses() {
    TestCluster cluster = startCluster(3);
    addNodes(cluster, 1);
    Map<Integer, String> members = Map.of(0, "node0:1", 1, "node1:1", 2, "node2:1", 3, "node3:1");
    TestNode node = cluster.nodes.get(3);
    for (String host : List.of("moved", "node")) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        stopNode(cluster, cluster.nodes.get(nodeId));
        cluster.expectOk(createMove(nodeId, host + nodeId + ":1"));
        restartNode(
            cluster.nodes.get(nodeId), host + nodeId + ":1", Map.of(nodeId, host + nodeId + ":1"));
        cluster.runSeconds(5);
        cluster.waitUntilSettled();
      }
      if (node.isAlive()) {
        stopNode(cluster, node);
        cluster.runSeconds(15);
      }
    }

    restartNode(node, "node3:1", members);
    cluster.runSeconds(15);

    assertThat(findMember(cluster, 3).getState()).isEqualTo(Member.State.UP);
  }

  @Test
  void moveRecordsNoFormerAddressBelowFeatureLevel5() throws RefusalException {
    ClusterState state =
        new ClusterState(startCluster(3).getMetadata().toBuilder().setFeatureLevel(4).build());
    state.putMember(state.findMember(1).toBuilder().setState(Member.State.DOWN).build());

    Membership.moveNode(state, 1, "moved:1");

    assertThat(state.findMember(1).getFormerClusterAddressesList()).isEmpty();
  }

  @Test
  void onlyMemberChangesItsAddressWithoutAMove() {
    TestCluster cluster = startCluster(1);
    cluster.nodes.getFirst().killProcess();

    restartNode(cluster.nodes.getFirst(), "moved:1", Map.of(0, "moved:1"));

    cluster.runSeconds(15);
    assertThat(findMember(cluster, 0).getClusterAddress()).isEqualTo("moved:1");
  }

  private static TestCluster startCluster(int nodeCount) {
    TestCluster cluster =
        new TestCluster(1, nodeCount, settings -> settings.withReplacementDelayMillis(1_000))
            .startNodes();
    cluster.nodes.forEach(node -> node.settings = node.settings.withAutomaticInit(false));
    return cluster;
  }

  private static void addNodes(TestCluster cluster, int count) {
    for (int index = 0; index < count; index++) {
      int nodeId = cluster.nodes.size();
      cluster.expectOk(TestCluster.createAddNode(nodeId, TestCluster.getAddress(nodeId)));
      cluster.createNode().start();
      cluster.runSeconds(5);
      cluster.waitUntilSettled();
    }
  }

  private static void stopNode(TestCluster cluster, TestNode node) {
    node.killProcess();
    cluster.waitUntil(
        "the node is down",
        () -> findMember(cluster, node.id).getState() == Member.State.DOWN,
        TestCluster.TIMEOUT);
  }

  private static void restartNode(TestNode node, String address, Map<Integer, String> members) {
    node.settings = ControlSettings.createDefault(address, "grpc:1", "http:1", members);
    node.start();
  }

  private static Member findMember(TestCluster cluster, int nodeId) {
    return MetadataTable.MEMBERS.findRow(cluster.getMetadata(), nodeId);
  }

  private static ControlRequest createMove(int nodeId, String address) {
    return ControlRequest.newBuilder()
        .setMoveNode(TestCluster.createAddNode(nodeId, address).getAddNode())
        .build();
  }
}
