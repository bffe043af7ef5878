package io.tierflow.simulation;

import static io.tierflow.simulation.Scenario.CONTROL_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlRequest.ResizeAction;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.HandoffAck;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Workload.CaseType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resizes and membership changes under load. */
@Tag("simulation")
class TopologyChangeTest {
  enum Step {
    FIRST_CHUNK(envelope -> envelope.getHandoff().hasChunk()),
    FIRST_ACK(envelope -> envelope.getHandoff().hasAck()),
    RELEASE(envelope -> envelope.getHandoff().getChunk().hasSourceHeader()),
    ACQUISITION(envelope -> envelope.getHandoff().getAck().getFinished()),
    COMPLETION(envelope ->
        envelope.getControl().getUpdate().getDeltasList().stream()
            .flatMap(delta -> delta.getChanged().getMovesList().stream())
            .anyMatch(move -> move.getPhase() == SlotMove.Phase.COMPLETED));

    private final Predicate<Envelope> trigger;

    Step(Predicate<Envelope> trigger) {
      this.trigger = trigger;
    }
  }

  @ParameterizedTest
  @EnumSource
  void resizeSurvivesDeathOfSourceTargetAndControlLeaderAtEachStep(Step step) {
    for (int victimGroupId : List.of(1, 2, CONTROL_GROUP_ID)) {
      Scenario scenario = new Scenario(victimGroupId, 4, 1).startLoad(20);
      List<Machine> victims = new ArrayList<>();
      scenario.dropMessages(envelope -> {
        RunningNode leader =
            step.trigger.test(envelope) && victims.isEmpty()
                ? scenario.cluster.findLeader(victimGroupId)
                : null;
        if (leader != null) {
          victims.add(scenario.cluster.getMachine(leader.getNodeId()));
          // The machine restarts its process by itself.
          scenario.scheduler.schedule(
              0, () -> leader.process().terminateProcess(Termination.POWER_LOSS));
        }
        return leader != null;
      });

      scenario.startResize(2);
      scenario.waitForConvergence();
      scenario.finishAndVerify();

      assertThat(victims).hasSize(1);
      assertEvenSlotCounts(scenario, 2);
    }
  }

  @Test
  void slotsMoveAwayAndBackWhileOldChunksStillArrive() {
    Scenario scenario = new Scenario(1, 3, 1).startLoad(20);
    scenario.cluster.setDuplicateProbability(0.3);
    scenario.network.setReordering(0, Latency.ofMillis(0, 20_000));
    for (int partitionCount : List.of(2, 1, 3, 1)) {
      scenario.startResize(partitionCount);
      waitForResize(scenario);
      assertEvenSlotCounts(scenario, partitionCount);
    }
    scenario.runForMillis(20_000);
    scenario.finishAndVerify();
  }

  @Test
  void nodeWithAStalledDiskServesTheSlotsOfARetiredPartition() {
    Scenario scenario = new Scenario(1, 3, 2);
    Machine stalled = scenario.getFollowers(CONTROL_GROUP_ID).getFirst();
    long registerKey = scenario.createRegister(stalled, Slots.COUNT - 1);
    stalled.getNode().process().setDiskStalled(true);
    scenario.runForMillis(15_000);
    scenario.startResize(1);
    waitForResize(scenario);
    scenario.runForMillis(5_000);

    scenario.writeRegister(stalled, registerKey, 1);

    stalled.getNode().process().setDiskStalled(false);
    scenario.waitForConvergence();
    assertThat(scenario.readRegister(stalled, registerKey)).isEqualTo(1);
  }

  @Test
  void chunksOfAnEarlierAttemptDoNotDisturbALaterOne() {
    Scenario scenario = new Scenario(1, 3, 1).startLoad(20);
    List<Envelope> oldChunks = new ArrayList<>();
    SimulatedNetwork.Filter recorder =
        scenario.dropMessages(
            envelope -> envelope.getHandoff().hasChunk() && oldChunks.add(envelope));
    scenario.startResize(2);
    scenario.runForMillis(1_000);
    Machine source = scenario.getLeader(1);
    source.stop(Termination.KILL);
    source.start();
    scenario.network.removeFilter(recorder);

    scenario.network.addFilter((_, toNodeId, envelope) -> {
      if (envelope.getHandoff().hasChunk()) {
        oldChunks.forEach(
            old -> scenario.deliverMessage(source, scenario.cluster.getMachine(toNodeId), old));
      }
      return SimulatedNetwork.Filter.PASS;
    });
    long moveEpoch = oldChunks.getFirst().getHandoff().getChunk().getAttempt().getMoveEpoch();
    // The source recovers from lost chunks, so the move would end even if an old chunk reset it.
    List<HandoffAck> acks = new ArrayList<>();
    scenario.network.addFilter((fromNodeId, _, envelope) -> {
      HandoffAck ack = envelope.getHandoff().getAck();
      if (envelope.getHandoff().hasAck()
          && acks.add(ack)
          && ack.getNextSequence() > 0
          && oldChunks.stream()
              .noneMatch(
                  old -> old.getHandoff().getChunk().getAttempt().equals(ack.getAttempt()))) {
        oldChunks.forEach(
            old -> scenario.deliverMessage(source, scenario.cluster.getMachine(fromNodeId), old));
      }
      return SimulatedNetwork.Filter.PASS;
    });
    scenario.runForMillis(2_000);

    assertThat(acks)
        .anyMatch(HandoffAck::getFinished)
        .noneMatch(ack -> ack.getHasLostChunks() && !ack.getFinished());
    assertThat(scenario.cluster.getNewestMetadata().getSlotMapList())
        .anyMatch(assignment -> assignment.getEpoch() == moveEpoch);
    scenario.finishAndVerify();
    assertEvenSlotCounts(scenario, 2);
  }

  @Test
  void deploymentsDuringAMoveReachTheTargetBeforeItsSlots() {
    Scenario scenario = new Scenario(1, 6, 2).startLoad(5);
    List<Envelope> acks = new ArrayList<>();
    SimulatedNetwork.Filter ackLoss =
        scenario.dropMessages(envelope -> envelope.getHandoff().hasAck() && acks.add(envelope));
    scenario.startResize(1);
    scenario.runForMillis(500);
    int sourceId = acks.getFirst().getHandoff().getToPartitionId();
    Machine target = scenario.getLeader(sourceId == 1 ? 2 : 1);
    SimulatedNetwork.Filter deploymentLoss =
        (_, toNodeId, envelope) ->
            toNodeId == target.getNodeId() && envelope.getControl().hasDeploymentChunk()
                ? SimulatedNetwork.Filter.DROP
                : SimulatedNetwork.Filter.PASS;
    scenario.network.addFilter(deploymentLoss);
    long movedEpoch = scenario.cluster.getNewestMetadata().getMoves(0).getEpoch();
    IntStream.range(0, 4).forEach(_ -> scenario.workload.startCase(CaseType.DEPLOYMENT));
    scenario.runForMillis(500);
    scenario.network.removeFilter(ackLoss);
    scenario.runForMillis(3_000);

    assertThat(scenario.cluster.getNewestMetadata().getSlotMapList())
        .noneMatch(assignment -> assignment.getEpoch() == movedEpoch);
    scenario.network.removeFilter(deploymentLoss);
    scenario.finishAndVerify();
    assertEvenSlotCounts(scenario, 1);
  }

  @Test
  void growsFrom16To64PartitionsAndBack() {
    Scenario scenario = new Scenario(1, 12, 16).startLoad(20);
    for (int partitionCount : List.of(64, 16)) {
      scenario.startResize(partitionCount);
      waitForResize(scenario);
      assertEvenSlotCounts(scenario, partitionCount);
    }
    scenario.finishAndVerify();
  }

  @Test
  void cancelledResizeLeavesNoSlotFrozen() {
    Scenario scenario = new Scenario(1, 3, 2).startLoad(20);
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope -> envelope.getHandoff().hasAck());
    scenario.startResize(4);
    scenario.runForMillis(2_000);

    scenario.submitOperation(ControlRequest.newBuilder().setResizeAction(ResizeAction.CANCEL));
    scenario.runForMillis(1_000);
    scenario.network.removeFilter(filter);

    scenario.finishAndVerify();
  }

  @Test
  void resizeFinishesWhenAllNodesCrashWhileCreatingPartitions() {
    for (int delayMillis : List.of(0, 10, 50)) {
      Scenario scenario = new Scenario(delayMillis, 3, 1).startLoad(10);
      scenario.startResize(3);
      scenario.runForMillis(delayMillis);
      scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));
      scenario.cluster.getMachines().forEach(Machine::start);

      scenario.finishAndVerify();
      assertEvenSlotCounts(scenario, 3);
    }
  }

  @Test
  void newPartitionDoesNotAdoptTheFastClockOfItsFirstLeader() {
    Scenario scenario = new Scenario(1, 3, 1);
    scenario.runForMillis(10_000);
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope ->
            envelope.getRaft().getGroupId() == 2 && envelope.getRaft().hasVoteRequest());
    scenario.startResize(2);
    scenario.runForMillis(100);
    List<ReplicaId> voters =
        scenario.cluster.getActiveGroups().getLast().getInitial().getReplicasList();
    Machine dead = scenario.cluster.getMachine(voters.getLast().getNodeId());
    dead.stop(Termination.KILL);
    scenario
        .cluster
        .getMachine(voters.getFirst().getNodeId())
        .getClock()
        .setSkewMillis(Duration.ofDays(365).toMillis());
    scenario.runForMillis(3_000);
    scenario.network.removeFilter(filter);

    scenario.startLoad(10).runForMillis(10_000);
    scenario.finishAndVerify(dead);

    assertEvenSlotCounts(scenario, 2);
  }

  @Test
  void deadNodeIsReplacedForGoodWhileItsGroupsServe() {
    Scenario scenario = new Scenario(1, 3, 3).startLoad(10);
    long registerKey = scenario.createRegister();
    Machine dead = scenario.cluster.getMachine(0);
    dead.stop(Termination.POWER_LOSS);
    Machine added = scenario.cluster.addMachine();
    added.start();

    scenario.addNode(added);
    scenario.writeRegister(added, registerKey, 1);
    scenario.runForMillis(1_000);
    ControlResponse removal =
        scenario.submitOperation(ControlRequest.newBuilder().setRemoveNodeId(0));
    assertThat(removal.getErrorMessage()).isEmpty();
    scenario.finishAndVerify();

    assertThat(scenario.cluster.getNewestMetadata().getMembersList())
        .extracting(Member::getNodeId)
        .containsExactly(1, 2, 3);
    assertThat(added.getNode().getReplicas()).hasSize(4);
  }

  /** In the second run the learner's node is killed and removed, instead of drained. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reversedDrainNeverLeavesAGroupWithTwoVoters(boolean isLearnerUp) {
    Scenario scenario = new Scenario(1, 4, 1).startLoad(10);
    Machine outgoing = scenario.getFollowers(1).getFirst();
    Machine incoming =
        scenario.cluster.getMachines().stream()
            .filter(machine -> machine.getNode().findReplica(1) == null)
            .findFirst()
            .orElseThrow();
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope ->
            envelope.getRaft().getGroupId() == 1
                && envelope.getRaft().getReceiver().getNodeId() == incoming.getNodeId());
    scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(outgoing.getNodeId()));
    scenario.runForMillis(1_000);
    scenario.addNode(outgoing);
    assertThat(Groups.isHostedBy(getGroup(scenario, 1), incoming.getNodeId())).isTrue();
    if (isLearnerUp) {
      scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(incoming.getNodeId()));
    } else {
      incoming.stop(Termination.KILL);
      scenario.runForMillis(5_000);
      scenario.submitOperation(ControlRequest.newBuilder().setRemoveNodeId(incoming.getNodeId()));
    }

    for (int step = 0; step < 1_000; step++) {
      if (step == 100) {
        scenario.network.removeFilter(filter);
      }
      assertThat(scenario.getFollowers(1)).hasSizeGreaterThanOrEqualTo(2);
      assertThat(scenario.getLeader(1).getNode().findReplica(1).voters())
          .hasSizeGreaterThanOrEqualTo(3);
      scenario.runForMillis(10);
    }
    assertThat(Groups.isHostedBy(getGroup(scenario, 1), incoming.getNodeId())).isFalse();
    scenario.finishAndVerify();
    if (isLearnerUp) {
      assertThat(incoming.getNode().getReplicas()).isEmpty();
    }
  }

  private static Group getGroup(Scenario scenario, int groupId) {
    return new ClusterState(scenario.cluster.getNewestMetadata()).getGroup(groupId);
  }

  @Test
  void isolatedControlLeaderRemovesNoMember() {
    Scenario scenario = new Scenario(1, 5, 3).startLoad(10);
    Machine leader = scenario.getLeader(CONTROL_GROUP_ID);
    RunningNode node = leader.getNode();
    List<ControlResponse> responses = new ArrayList<>();
    ControlRequest removal =
        ControlRequest.newBuilder()
            .setRemoveNodeId(scenario.getFollowers(CONTROL_GROUP_ID).getFirst().getNodeId())
            .build();

    scenario.isolateMachine(leader);
    node.loop()
        .execute(() -> node.core().getControlPlane().submitRequest(removal, 3_000, responses::add));
    assertThat(scenario.waitForResult(responses).getStatus())
        .isEqualTo(ControlResponse.Status.TIMEOUT);
    scenario.network.healLinks();
    scenario.finishAndVerify();

    assertThat(scenario.cluster.getNewestMetadata().getMembersCount()).isEqualTo(5);
  }

  private static void waitForResize(Scenario scenario) {
    scenario.runForMillis(10);
    scenario.cluster.waitUntil(
        "the resize",
        () -> !scenario.cluster.getNewestMetadata().hasResize(),
        Duration.ofMinutes(10));
  }

  private static void assertEvenSlotCounts(Scenario scenario, int partitionCount) {
    Map<Integer, Integer> slotCountByPartition = new TreeMap<>();
    for (SlotAssignment assignment : scenario.cluster.getNewestMetadata().getSlotMapList()) {
      slotCountByPartition.merge(
          assignment.getPartitionId(),
          assignment.getSlots().getEnd() - assignment.getSlots().getStart(),
          Integer::sum);
    }
    assertThat(slotCountByPartition.values())
        .hasSize(partitionCount)
        .allSatisfy(
            slotCount -> assertThat(slotCount - Slots.COUNT / partitionCount).isBetween(0, 1));
  }
}
