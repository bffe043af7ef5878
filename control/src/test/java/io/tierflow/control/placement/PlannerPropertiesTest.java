package io.tierflow.control.placement;

import static io.tierflow.control.placement.InstantGroups.commitTargets;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.ResizePlan;
import io.tierflow.protocol.schema.SlotMove;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the planners on random clusters, with groups that carry out each order at once. */
class PlannerPropertiesTest {
  private final ClusterStatistics statistics = new ClusterStatistics();

  static LongStream getSeeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void genesisIsBalancedAndNeedsNoChange(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int zoneCount = random.nextInt(1, 5);
    int nodeCount = zoneCount * random.nextInt(1, 13);
    int replicationFactor = Math.min(nodeCount, random.nextBoolean() ? 3 : random.nextInt(1, 6));
    ClusterState state =
        createState(nodeCount, zoneCount, random.nextInt(1, 130), replicationFactor);

    assertZonesAreSpread(state, zoneCount);
    assertThat(computeSpread(state, Integer.MAX_VALUE)).as("replica spread").isLessThanOrEqualTo(1);
    assertThat(computeSpread(state, 1)).as("leader spread").isLessThanOrEqualTo(1);
    assertThat(runUntilStable(state, Set.of())).isZero();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void membershipChangesConvergeToABalancedLayout(long seed) throws RefusalException {
    SplittableRandom random = new SplittableRandom(seed);
    int zoneCount = random.nextBoolean() ? 0 : 3;
    ClusterState state = createState(3 * random.nextInt(3, 6), zoneCount, random.nextInt(1, 65), 3);
    Set<Integer> deadIds = new TreeSet<>();
    for (int step = 0; step < 5; step++) {
      List<Member> members =
          state.getMembers().stream()
              .filter(member -> member.getState() == Member.State.UP)
              .toList();
      Member member = members.get(random.nextInt(members.size()));
      switch (random.nextInt(4)) {
        case 0 ->
            Membership.evacuateNode(
                state, statistics, member.getNodeId(), Member.Intent.REMOVE, true);
        case 1 -> {
          state.putMember(member.toBuilder().setState(Member.State.DOWN).build());
          deadIds.add(member.getNodeId());
        }
        case 2 -> state.putMember(member.toBuilder().setDiskId(member.getDiskId() + 1_000).build());
        default -> state.putMember(createMember(100 + step, zoneCount));
      }
      runUntilStable(state, deadIds);

      assertThat(state.getLiveGroups())
          .allMatch(
              group -> group.getTarget().getReplicasList().stream().allMatch(state::isReplicaUp));
      assertThat(state.getMembers()).allMatch(each -> each.getIntent() == Member.Intent.SERVE);
      if (zoneCount == 0) {
        assertThat(computeSpread(state, Integer.MAX_VALUE))
            .as("replica spread")
            .isLessThanOrEqualTo(1);
        assertThat(computeSpread(state, 1)).as("leader spread").isLessThanOrEqualTo(2);
      } else {
        assertZonesAreSpread(
            state,
            (int)
                state.getMembers().stream()
                    .filter(each -> state.isNodeUp(each.getNodeId()))
                    .map(Member::getZone)
                    .distinct()
                    .count());
      }
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void resizesMoveNoSlotTwiceAndKeepTheirLimits(long seed) throws RefusalException {
    SplittableRandom random = new SplittableRandom(seed);
    ClusterState state = createState(random.nextInt(3, 20), 0, random.nextInt(1, 70), 3);
    SlotMover mover = new SlotMover(state, statistics, 48 << 20);
    ResizeCoordinator coordinator = new ResizeCoordinator(mover);
    for (int resizeIndex = 0; resizeIndex < 3; resizeIndex++) {
      int partitionCount = random.nextInt(1, 70);
      ResizePlan plan = coordinator.startResize(partitionCount);
      commitTargets(state);
      BitSet moved = new BitSet();
      int idleStepCount = 0;
      for (coordinator.advanceResize();
          state.getHeader().hasResize();
          coordinator.advanceResize()) {
        assertMoveLimits(state);
        commitTargets(state);
        if (state.getMoves().isEmpty()) {
          assertThat(++idleStepCount).isLessThan(20);
          continue;
        }
        SlotMove move = state.getMoves().get(random.nextInt(state.getMoves().size()));
        if (Groups.isActive(move)) {
          assertThat(moved.get(move.getSlots().getStart(), move.getSlots().getEnd()).isEmpty())
              .isTrue();
          moved.set(move.getSlots().getStart(), move.getSlots().getEnd());
          mover.applyReport(
              createReport(move.getTargetPartitionId(), move, MoveReport.Step.ACQUIRED));
        } else {
          mover.applyReport(
              createReport(move.getSourcePartitionId(), move, MoveReport.Step.CLEARED));
        }
      }

      assertThat(moved.cardinality()).isEqualTo(plan.getMovedSlotCount());
      assertThat(state.getLivePartitions())
          .hasSize(partitionCount)
          .allSatisfy(group ->
              assertThat(state.getSlotCount(group.getGroupId()))
                  .isBetween(
                      Slots.COUNT / partitionCount, Math.ceilDiv(Slots.COUNT, partitionCount)));
    }
  }

  @Test
  void recordedLeaderSucceedsAPreferredLeaderThatLostItsDisk() {
    ClusterState state = createState(3, 0, 1, 3);
    List<Integer> nodeIds = Groups.getNodeIds(state.getGroup(1).getTarget());
    state.putGroup(
        state.getGroup(1).toBuilder().setLeaderTerm(3).setLeaderNodeId(nodeIds.get(2)).build());
    state.putMember(state.findMember(nodeIds.getFirst()).toBuilder().setDiskId(99).build());
    ReplicaPlanner.planReplicas(state, statistics, _ -> false);

    assertThat(Groups.getNodeIds(state.getGroup(1).getTarget())).isEqualTo(nodeIds.reversed());
  }

  private static void assertMoveLimits(ClusterState state) {
    List<SlotMove> moves = state.getActiveMoves();
    assertThat(
            moves.stream()
                .flatMap(
                    move -> Stream.of(move.getSourcePartitionId(), move.getTargetPartitionId())))
        .doesNotHaveDuplicates();
    Map<Integer, Long> rateByNode = new TreeMap<>();
    moves.forEach(move ->
        Groups.getNodeIds(state.getGroup(move.getTargetPartitionId()).getTarget())
            .forEach(nodeId -> rateByNode.merge(nodeId, move.getMaxBytesPerSecond(), Long::sum)));
    assertThat(rateByNode.values()).allMatch(rate -> rate <= 48 << 20);
  }

  private static void assertZonesAreSpread(ClusterState state, int zoneCount) {
    for (Group group : state.getLiveGroups()) {
      List<Integer> nodeIds = Groups.getNodeIds(group.getTarget());
      assertThat(nodeIds.stream().map(id -> state.findMember(id).getZone()).distinct())
          .hasSize(Math.min(zoneCount, nodeIds.size()));
    }
  }

  private static GroupReport createReport(int groupId, SlotMove move, MoveReport.Step step) {
    return GroupReport.newBuilder()
        .setGroupId(groupId)
        .addMoves(MoveReport.newBuilder().setEpoch(move.getEpoch()).setStep(step))
        .build();
  }

  /** Returns the range of the counts of replicas with a rank below {@code rankCount}. */
  private static int computeSpread(ClusterState state, int rankCount) {
    Map<Integer, Integer> countByNode = new TreeMap<>();
    state.getMembers().stream()
        .filter(member -> state.isNodeUp(member.getNodeId()))
        .forEach(member -> countByNode.put(member.getNodeId(), 0));
    state
        .getLivePartitions()
        .forEach(group ->
            Groups.getNodeIds(group.getTarget()).stream()
                .limit(rankCount)
                .forEach(id -> countByNode.merge(id, 1, Integer::sum)));
    return Collections.max(countByNode.values()) - Collections.min(countByNode.values());
  }

  private int runUntilStable(ClusterState state, Set<Integer> deadIds) {
    return InstantGroups.runUntilStable(state, statistics, deadIds, () -> {});
  }

  private static ClusterState createState(
      int nodeCount, int zoneCount, int partitionCount, int replicationFactor) {
    List<Member> members =
        IntStream.range(0, nodeCount).mapToObj(id -> createMember(id, zoneCount)).toList();
    return new ClusterState(Genesis.createMetadata(members, partitionCount, replicationFactor));
  }

  private static Member createMember(int nodeId, int zoneCount) {
    return Member.newBuilder()
        .setNodeId(nodeId)
        .setDiskId(nodeId + 1)
        .setZone(zoneCount == 0 ? "" : "zone" + nodeId % zoneCount)
        .build();
  }
}
