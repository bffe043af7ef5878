package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.ResizePlan;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotMove;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResizeTest {
  @ParameterizedTest
  @CsvSource({"1,1,3", "2,4,16", "3,7,2", "4,5,1"})
  void movesTheFewestSlotsWhileLeadersDie(long seed, int countBefore, int countAfter) {
    TestCluster cluster = TestCluster.startCluster(seed, 5, countBefore);
    ResizePlan plan = cluster.expectOk(TestCluster.createResize(countAfter)).getResizePlan();
    cluster.enableNetworkFaults();
    for (int round = 0; round < 6 && cluster.getMetadata().hasResize(); round++) {
      List<SlotMove> moves = cluster.getMetadata().getMovesList();
      SlotMove move = moves.isEmpty() ? SlotMove.getDefaultInstance() : moves.getLast();
      TestNode killedNode =
          cluster.getLeader(
              List.of(0, move.getSourcePartitionId(), move.getTargetPartitionId()).get(round % 3));
      killedNode.killProcess();
      cluster.runSeconds(1);
      killedNode.start();
      cluster.runSeconds(1);
    }
    cluster.waitUntil("the resize has ended", cluster::isSettled, Duration.ofMinutes(5));

    assertBalanced(cluster, countAfter);
    assertThat(cluster.ledger.getMovedSlotCount()).isEqualTo(plan.getMovedSlotCount());
    int keptCount =
        Slots.COUNT * Math.min(countBefore, countAfter) / Math.max(countBefore, countAfter);
    assertThat(plan.getMovedSlotCount()).isLessThanOrEqualTo(Slots.COUNT - keptCount);
  }

  @Test
  void growsAndShrinksWithNewPartitionIds() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 2);
    for (int partitionCount : List.of(4, 2, 3)) {
      cluster.expectOk(TestCluster.createResize(partitionCount));
      cluster.waitUntilSettled();
      assertBalanced(cluster, partitionCount);
    }

    assertThat(cluster.getPartitions()).extracting(Group::getGroupId).containsExactly(1, 2, 5);
  }

  @Test
  void repeatedResizesDoNotGrowTheMetadata() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    List<Integer> groupCounts = new ArrayList<>();
    for (int partitionCount : List.of(2, 1, 2, 1)) {
      cluster.expectOk(TestCluster.createResize(partitionCount));
      cluster.waitUntilSettled();
      groupCounts.add(cluster.getMetadata().getGroupsCount());
    }

    assertThat(groupCounts.get(3)).as("groups in the metadata").isEqualTo(groupCounts.get(1));
  }

  @Test
  void resizeDirectlyAfterACancellationToleratesItsDroppedMoveTargets() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    cluster.expectOk(TestCluster.createResize(2));
    cluster.scheduler.waitUntil(
        "a move", () -> cluster.getMetadata().getMovesCount() > 0, Duration.ofSeconds(10));
    cluster.expectOk(
        ControlRequest.newBuilder().setResizeAction(ControlRequest.ResizeAction.CANCEL).build());
    cluster.scheduler.waitUntil(
        "the cancellation", () -> !cluster.getMetadata().hasResize(), Duration.ofSeconds(10));

    cluster.expectOk(TestCluster.createResize(2));
    cluster.waitUntilSettled();

    assertThat(cluster.getMetadata().getGroupsList())
        .extracting(Group::getGroupId)
        .containsExactly(0, 1, 3);
  }

  @Test
  void dryRunChangesNothing() {
    TestCluster cluster = TestCluster.startCluster(2, 3, 4);
    ControlRequest.Builder request = TestCluster.createResize(8).toBuilder();
    request.getResizeBuilder().setDryRun(true);
    ResizePlan plan = cluster.expectOk(request.build()).getResizePlan();
    cluster.runSeconds(2);

    assertThat(plan.getMovedSlotCount()).isEqualTo(Slots.COUNT / 2);
    assertThat(plan.getPartitionsList())
        .hasSize(8)
        .allMatch(partition -> partition.getSlotCountAfter() == Slots.COUNT / 8);
    assertThat(cluster.getPartitions()).hasSize(4);
  }

  @Test
  void estimatesThePlainBytesOfCompressedTables() {
    TestCluster cluster = TestCluster.startCluster(3, 3, 2);
    cluster.ledger.bytesPerSlot = 1 << 20;
    cluster.ledger.savedBytesPerSlot = 1 << 19;
    cluster.runSeconds(3);

    ResizePlan plan = cluster.expectOk(TestCluster.createResize(4)).getResizePlan();

    assertThat(plan.getEstimatedBytes()).isEqualTo((Slots.COUNT / 2L) << 20);
  }

  @Test
  void pausesResumesAndCancels() {
    TestCluster cluster = TestCluster.startCluster(3, 3, 2);
    cluster.ledger.bytesPerSlot = 1 << 20;
    cluster.runSeconds(3);
    cluster.expectOk(TestCluster.createResize(40));
    cluster.runSeconds(4);
    cluster.expectOk(createAction(ControlRequest.ResizeAction.PAUSE));
    cluster.runSeconds(3);
    int pausedCount = cluster.ledger.getMovedSlotCount();
    cluster.runSeconds(3);
    ControlOperation operation = cluster.getOperations().getFirst();
    assertThat(operation.getResize().getMovedSlotCount()).isEqualTo(pausedCount).isPositive();
    assertThat(operation.getResize().getMovedBytes())
        .isCloseTo((long) pausedCount << 20, withinPercentage(5));
    assertThat(operation.getRemainingMillis()).isPositive();

    cluster.expectOk(createAction(ControlRequest.ResizeAction.RESUME));
    cluster.runSeconds(2);
    cluster.expectOk(createAction(ControlRequest.ResizeAction.CANCEL));
    cluster.waitUntilSettled();

    assertThat(cluster.ledger.getMovedSlotCount()).isGreaterThan(pausedCount);
    assertSlotMapIsTrue(cluster);
    assertThat(cluster.getPartitions()).hasSize(2 + cluster.ledger.acquiredMoves.size());
  }

  @Test
  void movesWaitForTheTargetsDeployments() {
    TestCluster cluster = TestCluster.startCluster(4, 3, 1);
    cluster.expectOk(TestCluster.createDeploy("a", ByteString.copyFromUtf8("a")));
    cluster.ledger.stalledPartitionIds.add(2);
    cluster.expectOk(TestCluster.createResize(2));
    cluster.runSeconds(5);
    assertThat(cluster.getMetadata().getLastMoveEpoch()).isZero();

    cluster.ledger.stalledPartitionIds.clear();
    cluster.waitUntilSettled();
    assertBalanced(cluster, 2);
  }

  @Test
  void newPartitionThatLosesANodeBeforeItsAdmissionIsReplaced() {
    TestCluster cluster = startResizeWithDeadReplica(5);
    cluster.waitUntilSettled();

    assertBalanced(cluster, 2);
    assertThat(cluster.getPartitions()).extracting(Group::getGroupId).containsExactly(1, 3);
  }

  @Test
  void deploymentDoesNotWaitForAPartitionWithoutSlots() {
    TestCluster cluster = startResizeWithDeadReplica(3);
    cluster.expectOk(TestCluster.createDeploy("a", ByteString.copyFromUtf8("a")));
    assertThat(cluster.getPartitions().getLast().getLeaderTerm()).isZero();

    cluster.nodes.stream().filter(node -> !node.isAlive()).forEach(TestNode::start);
    cluster.waitUntilSettled();
    assertBalanced(cluster, 2);
  }

  /** Kills a node of partition 2 just before the request that creates that partition. */
  private static TestCluster startResizeWithDeadReplica(int nodeCount) {
    TestCluster cluster = TestCluster.startCluster(7, nodeCount, 1);
    ControlRequest.Builder dryRun = TestCluster.createResize(2).toBuilder();
    dryRun.getResizeBuilder().setDryRun(true);
    ResizePlan plan = cluster.expectOk(dryRun.build()).getResizePlan();
    plan.getPartitions(1).getReplicaNodeIdsList().stream()
        .map(cluster.nodes::get)
        .filter(node -> !node.equals(cluster.getLeader(0)))
        .findFirst()
        .orElseThrow()
        .killProcess();
    cluster.expectOk(TestCluster.createResize(2));
    return cluster;
  }

  @Test
  void refusesImpossibleRequests() {
    TestCluster cluster = TestCluster.startCluster(5, 3, 1);
    cluster.expectRefusal(TestCluster.createResize(0), "must be from 1 to 2048");
    cluster.expectRefusal(TestCluster.createResize(2_049), "must be from 1 to 2048");
    cluster.expectRefusal(createAction(ControlRequest.ResizeAction.PAUSE), "no resize");
    cluster.expectRefusal(ControlRequest.getDefaultInstance(), "no known operation");
    cluster.nodes.getFirst().killProcess();
    cluster.runSeconds(5);
    cluster.expectRefusal(TestCluster.createResize(2), "needs 3 nodes");
    cluster.nodes.getFirst().start();
    cluster.waitUntilSettled();
    cluster.expectOk(TestCluster.createResize(2));
    cluster.expectRefusal(TestCluster.createResize(3), "in progress");
  }

  @Test
  void isolatesAHotSlotAndThenStops() {
    TestCluster cluster = startLoadedCluster();
    cluster.ledger.loadBySlot[5] = 6_000;
    cluster.runSeconds(300);
    int moveCount = cluster.ledger.acquiredMoves.size();
    cluster.runSeconds(60);

    assertThat(cluster.ledger.acquiredMoves).isNotEmpty().hasSize(moveCount);
    assertThat(cluster.ledger.ownerBySlot[5]).isEqualTo(1);
    assertThat(Arrays.stream(cluster.ledger.ownerBySlot).filter(id -> id == 1).count())
        .isLessThan(Slots.COUNT / 4 - 1_000);
  }

  @Test
  void separatesTwoHotSlotsAndIgnoresEvenLoadAndBursts() {
    TestCluster cluster = startLoadedCluster();
    cluster.runSeconds(30);
    cluster.ledger.loadBySlot[5] = 9_000;
    cluster.runSeconds(8);
    cluster.ledger.loadBySlot[5] = 1;
    cluster.runSeconds(30);
    assertThat(cluster.ledger.acquiredMoves).isEmpty();

    cluster.ledger.loadBySlot[5] = 3_000;
    cluster.ledger.loadBySlot[6] = 3_000;
    cluster.runSeconds(60);
    assertThat(cluster.ledger.ownerBySlot[5]).isNotEqualTo(cluster.ledger.ownerBySlot[6]);
  }

  @Test
  void movesShrinkAndWaitWithTheSpaceOfTheirTargets() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    cluster.ledger.bytesPerSlot = 1 << 20;
    setUsableBytes(cluster, (4L << 30) + (47 << 20));
    cluster.expectRefusal(TestCluster.createResize(2), "it needs 50331648 bytes, and 49283072");
    setUsableBytes(cluster, 5L << 30);
    cluster.expectOk(TestCluster.createResize(2));

    setUsableBytes(cluster, 2 << 20);
    long lastEpoch = cluster.getMetadata().getLastMoveEpoch();
    cluster.runSeconds(5);
    assertThat(cluster.getMetadata().getLastMoveEpoch()).isEqualTo(lastEpoch);
    assertThat(cluster.getOperations().getFirst().getDescription())
        .endsWith("waiting for disk space on nodes [2]");

    int movedCount = cluster.ledger.getMovedSlotCount();
    setUsableBytes(cluster, 12 << 20);
    cluster.runSeconds(10);
    long moveCount = cluster.getMetadata().getLastMoveEpoch() - lastEpoch;
    assertThat(cluster.ledger.getMovedSlotCount() - movedCount)
        .isPositive()
        .isLessThanOrEqualTo((int) (4 * moveCount));
  }

  @Test
  void nearlyFullTargetCancelsItsMoveButNotTheResize() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    cluster.ledger.bytesPerSlot = 1 << 20;
    cluster.nodes.get(2).control.setDiskNearlyFull(true);
    cluster.runSeconds(3);
    cluster.expectRefusal(TestCluster.createResize(2), "fill the disk of node 2");
    cluster.nodes.get(2).control.setDiskNearlyFull(false);
    cluster.runSeconds(3);
    cluster.expectOk(TestCluster.createResize(2));
    cluster.runSeconds(3);
    assertThat(cluster.getMetadata().getMovesList()).isNotEmpty();

    cluster.nodes.get(2).control.setDiskNearlyFull(true);
    cluster.runSeconds(5);
    assertThat(cluster.getMetadata().getMovesList()).isEmpty();
    assertThat(cluster.getMetadata().hasResize()).isTrue();
    cluster.expectOk(createAction(ControlRequest.ResizeAction.CANCEL));
    cluster.waitUntilSettled();
  }

  private static void setUsableBytes(TestCluster cluster, long usableBytes) {
    cluster.nodes.get(2).control.setDiskUsage(usableBytes, 1L << 40);
    cluster.runSeconds(3);
  }

  private static TestCluster startLoadedCluster() {
    TestCluster cluster =
        new TestCluster(6, 1, settings -> settings.withHotPartitionDelayMillis(20_000))
            .startNodes();
    Arrays.fill(cluster.ledger.loadBySlot, 1);
    return cluster;
  }

  private static ControlRequest createAction(ControlRequest.ResizeAction action) {
    return ControlRequest.newBuilder().setResizeAction(action).build();
  }

  private static void assertBalanced(TestCluster cluster, int partitionCount) {
    assertSlotMapIsTrue(cluster);
    ClusterState state = new ClusterState(cluster.getMetadata());
    assertThat(cluster.getPartitions())
        .hasSize(partitionCount)
        .allSatisfy(group ->
            assertThat(state.getSlotCount(group.getGroupId()))
                .isBetween(
                    Slots.COUNT / partitionCount, Math.ceilDiv(Slots.COUNT, partitionCount)));
  }

  private static void assertSlotMapIsTrue(TestCluster cluster) {
    for (SlotAssignment owner : cluster.getMetadata().getSlotMapList()) {
      assertThat(
              Arrays.copyOfRange(
                  cluster.ledger.ownerBySlot,
                  owner.getSlots().getStart(),
                  owner.getSlots().getEnd()))
          .containsOnly(owner.getPartitionId());
    }
  }
}
