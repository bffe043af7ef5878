package io.tierflow.control.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.SlotMove;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResizePacingTest {
  private static final long NODE_BYTES_PER_SECOND = 48 << 20;

  private final ClusterStatistics statistics = new ClusterStatistics();
  private ClusterState state;
  private ResizeCoordinator coordinator;

  @BeforeEach
  void createLargeCluster() {
    createCluster(48, 16);
  }

  private void createCluster(int nodeCount, int partitionCount) {
    state = new ClusterState(Genesis.createMetadata(createMembers(nodeCount), partitionCount, 3));
    coordinator = new ResizeCoordinator(new SlotMover(state, statistics, NODE_BYTES_PER_SECOND));
  }

  @Test
  void createsThreePartitionsPerStep() throws RefusalException {
    assertThat(coordinator.startResize(64).getPartitionsList()).hasSize(64);
    for (int expectedCount = 19; expectedCount < 64; expectedCount += 3) {
      coordinator.advanceMoves();
      assertThat(state.getLivePartitions()).hasSize(expectedCount);
      electPreferredLeaders();
      coordinator.advanceResize();
    }
    coordinator.advanceResize();
    assertThat(state.getLivePartitions()).hasSize(64);
  }

  @Test
  void threeNodesCreateEightReplicasPerStepOnceThePreviousOnesHaveLeaders()
      throws RefusalException {
    createCluster(3, 4);
    coordinator.startResize(256);
    for (int expectedCount = 12; expectedCount < 256; expectedCount += 8) {
      coordinator.advanceResize();
      assertThat(state.getLivePartitions()).hasSize(expectedCount);
      electPreferredLeaders();
      coordinator.advanceResize();
    }
    assertThat(state.getLivePartitions()).hasSize(256);
  }

  @Test
  void creationWaitsWhileTooFewNodesAreUp() throws RefusalException {
    createCluster(3, 4);
    coordinator.startResize(16);
    Member member = state.findMember(2);
    state.putMember(member.toBuilder().setState(Member.State.DOWN).build());
    electPreferredLeaders();
    coordinator.advanceResize();
    assertThat(state.getLivePartitions()).hasSize(12);
    assertThat(coordinator.isWaitingForNodes()).isTrue();

    state.putMember(member);
    coordinator.advanceResize();
    assertThat(state.getLivePartitions()).hasSize(16);
    assertThat(coordinator.isWaitingForNodes()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"UP, 3", "DOWN, 2"})
  void drainingNodeTakesNewPartitionsOnlyWhileTooFewOthersAreUp(
      Member.State stateOfNode3, int expectedNodeId) throws RefusalException {
    createCluster(4, 2);
    coordinator.startResize(5);
    electPreferredLeaders();
    Membership.evacuateNode(state, statistics, 2, Member.Intent.DRAIN, true);
    state.putMember(state.findMember(3).toBuilder().setState(stateOfNode3).build());

    coordinator.advanceResize();

    assertThat(state.getLivePartitions()).hasSize(5);
    assertThat(Groups.getNodeIds(state.getGroup(5).getTarget())).containsOnly(0, 1, expectedNodeId);
  }

  @Test
  void refusesMoreReplicasThanANodeCarries() throws RefusalException {
    createCluster(3, 4);
    assertThatThrownBy(() -> coordinator.startResize(257))
        .hasMessageContaining("257 replicas on one node, and the limit is 256");
    assertThat(state.getHeader().hasResize()).isFalse();

    createCluster(4, 340);
    assertThatThrownBy(
            () -> Membership.evacuateNode(state, statistics, 0, Member.Intent.DRAIN, false))
        .hasMessageContaining("340 replicas on one node");

    createCluster(3, 400);
    assertThat(coordinator.planResize(300).getPartitionCountAfter()).isEqualTo(300);
  }

  @Test
  void refusesAResizeThatOverloadsTheOnlyNodeOfAZone() {
    createCluster(7, 4);
    for (Member member : List.copyOf(state.getMembers())) {
      state.putMember(member.toBuilder().setZone("zone-" + (member.getNodeId() + 2) / 3).build());
    }
    assertThatThrownBy(() -> coordinator.planResize(300))
        .hasMessageContaining("the limit is 256 per node");
  }

  @Test
  void slowsAMoveWhileAFollowerOfItsTargetIsCongested() throws RefusalException {
    coordinator.startResize(64);
    for (int step = 0; step < 16; step++) {
      electPreferredLeaders();
      coordinator.advanceResize();
    }
    assertThat(state.getActiveMoves())
        .hasSize(16)
        .allMatch(move -> move.getMaxBytesPerSecond() == 12 << 20);
    SlotMove move = state.getActiveMoves().getFirst();
    int followerId =
        Groups.getNodeIds(state.getGroup(move.getTargetPartitionId()).getTarget()).getLast();
    Group ledGroup =
        state.getLivePartitions().stream()
            .filter(group -> group.getLeaderNodeId() == followerId)
            .findFirst()
            .orElseThrow();

    for (boolean isCongested : List.of(true, false)) {
      statistics.offerReport(
          GroupReport.newBuilder()
              .setGroupId(ledGroup.getGroupId())
              .setIsCongested(isCongested)
              .build());
      coordinator.advanceResize();
      assertThat(state.findMove(move.getEpoch()).getMaxBytesPerSecond())
          .isEqualTo(isCongested ? 3 << 20 : 12 << 20);
    }
  }

  @Test
  void leavesTheRateToTheSourceWhileAllPartitionsAreCongested() throws RefusalException {
    coordinator.startResize(64);
    for (int step = 0; step < 16; step++) {
      electPreferredLeaders();
      for (Group group : state.getLivePartitions()) {
        statistics.offerReport(
            GroupReport.newBuilder().setGroupId(group.getGroupId()).setIsCongested(true).build());
      }
      coordinator.advanceResize();
    }
    assertThat(state.getActiveMoves())
        .hasSize(16)
        .allMatch(move -> move.getMaxBytesPerSecond() == 12 << 20);
  }

  private void electPreferredLeaders() {
    for (Group group : state.getLivePartitions()) {
      int leaderId = group.getTarget().getReplicas(0).getNodeId();
      state.putGroup(group.toBuilder().setLeaderTerm(1).setLeaderNodeId(leaderId).build());
    }
  }

  private static List<Member> createMembers(int nodeCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(id ->
            Member.newBuilder().setNodeId(id).setDiskId(id + 1).setState(Member.State.UP).build())
        .toList();
  }
}
