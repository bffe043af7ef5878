package io.tierflow.simulation;

import static io.tierflow.simulation.SlotMoveScenario.LAST_CHUNK;
import static io.tierflow.simulation.SlotMoveScenario.SOURCE_ID;
import static io.tierflow.simulation.SlotMoveScenario.TARGET_ID;
import static io.tierflow.simulation.SlotMoveScenario.requireOk;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedNetwork.Filter;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test creates the situation in which a client depends on one rule of the slot handoff. */
@Tag("simulation")
class HandoffRuleTest {
  private static final Predicate<Envelope> CHUNK = envelope -> envelope.getHandoff().hasChunk();
  private static final Predicate<Envelope> ACK = envelope -> envelope.getHandoff().hasAck();

  private final SlotMoveScenario move = new SlotMoveScenario(1);
  private final Scenario scenario = move.scenario;

  @Test
  void writesAroundASlowReleaseAreMoved() {
    move.startClients().resizeUntil(ACK);
    scenario.getFollowers(SOURCE_ID).forEach(HandoffRuleTest::slowDisk);

    move.completeMoveAndVerify();
  }

  @Test
  void releaseThatNeverCommitsHandsOverNothing() {
    move.startClients().resizeUntil(ACK);
    Machine source = scenario.getLeader(SOURCE_ID);
    Filter filter =
        dropMessagesFrom(
            source, envelope -> envelope.getRaft().hasAppend() && isForSource(envelope));
    scenario.runForMillis(100);
    source.stop(Termination.POWER_LOSS);
    scenario.network.removeFilter(filter);
    scenario.runForMillis(1_500);
    source.start();

    move.completeMoveAndVerify();
  }

  /** Without clients, the first acknowledgements already permit the release. */
  @Test
  void lastChunkWaitsForTheCommitOfTheRelease() {
    move.createMovingRegister();
    List<Envelope> lastChunks = move.recordMessages(LAST_CHUNK);
    move.resizeUntil(ACK);
    Filter filter =
        dropMessagesFrom(
            scenario.getLeader(SOURCE_ID),
            envelope -> envelope.getRaft().hasAppend() && isForSource(envelope));

    scenario.runForMillis(200);

    assertThat(lastChunks).isEmpty();
    scenario.network.removeFilter(filter);
    move.waitForOwner(TARGET_ID);
  }

  @Test
  void sourceAndThenTargetFailAtTheChangeOfOwner() {
    Filter filter = scenario.dropMessages(LAST_CHUNK);
    move.startClients().resizeUntil(LAST_CHUNK);
    restartLeader(SOURCE_ID);
    scenario.runForMillis(500);
    List<Envelope> lastAcks =
        move.recordMessages(envelope -> envelope.getHandoff().getAck().getFinished());
    scenario.network.removeFilter(filter);
    move.waitForEvent("the acquisition", () -> !lastAcks.isEmpty());
    restartLeader(TARGET_ID);

    move.completeMoveAndVerify();
  }

  @Test
  void lostChunkIsNotSkipped() {
    Filter filter =
        scenario.dropMessages(envelope -> envelope.getHandoff().getChunk().getSequence() == 1);
    move.startClients().resizeUntil(CHUNK);
    scenario.runForMillis(500);
    scenario.network.removeFilter(filter);

    move.completeMoveAndVerify();
  }

  @Test
  void instanceThatEndsBetweenTwoAttemptsStaysEnded() {
    long instanceKey = move.createMovingRegister();
    Filter ackFilter = scenario.dropMessages(ACK);
    move.resizeUntil(ACK);
    scenario.runForMillis(100);
    Filter chunkFilter = scenario.dropMessages(CHUNK);
    requireOk(move.callCluster(Commands.cancelInstance(instanceKey)));
    restartLeader(SOURCE_ID);
    scenario.network.removeFilter(ackFilter);
    scenario.network.removeFilter(chunkFilter);

    move.completeMoveAndVerify();
    assertThat(move.callCluster(Commands.getInstance(instanceKey)).outcome())
        .isEqualTo(Outcome.NOT_FOUND);
  }

  @Test
  void oldChunksChangeNothingAfterAMoveAwayAndBack() {
    List<Envelope> chunks = move.recordMessages(CHUNK);
    move.startClients().resizeUntil(CHUNK);
    move.waitForOwner(TARGET_ID);
    deliverChunks(chunks);
    move.moveSlotsBack();
    deliverChunks(chunks);

    move.stopClientsAndVerify();
  }

  @Test
  void keysOfAMovedSlotAreNotReused() {
    String id = move.createId(true);
    long firstKey = move.createRegister(id).getInstanceKey();
    move.resizeUntil(CHUNK);
    move.completeMoveAndVerify();

    assertThat(move.createRegister(id).getInstanceKey()).isGreaterThan(firstKey);
  }

  @Test
  void timeOfAMovedSlotDoesNotGoBackWithTheClocks() {
    String id = move.createId(true);
    long firstKey = move.createRegister(id).getInstanceKey();
    scenario.cluster.getMachines().forEach(machine -> machine.getClock().setSkewMillis(-60_000));
    move.resizeUntil(CHUNK);
    move.completeMoveAndVerify();

    // SlotTransferInvariant has compared the slot's time at the source and at the target.
    long secondKey = move.createRegister(id).getInstanceKey();
    assertThat(readInstance(secondKey).getStartTimeMillis())
        .as("timestamps follow the clocks")
        .isLessThan(readInstance(firstKey).getStartTimeMillis());
  }

  @Test
  void instanceOfADeploymentThatTheTargetLacksStaysUsable() throws IOException {
    Filter chunkFilter = scenario.dropMessages(CHUNK);
    move.resizeUntil(CHUNK);
    Filter controlFilter = dropMessagesTo(scenario.getLeader(TARGET_ID), Envelope::hasControl);
    Machine source = scenario.getLeader(SOURCE_ID);
    RunningNode node = source.getNode();
    ControlRequest deployment = createSecondVersion();
    node.loop()
        .execute(() -> node.core().getControlPlane().submitRequest(deployment, 20_000, _ -> {}));
    scenario.runForMillis(300);
    InstanceView instance = move.createRegister(move.createId(true));
    assertThat(instance.getDefinition().getVersion()).isEqualTo(2);
    scenario.network.removeFilter(chunkFilter);
    scenario.runForMillis(1_000);

    requireOk(scenario.callGateway(source, Commands.cancelInstance(instance.getInstanceKey())));
    scenario.network.removeFilter(controlFilter);
    move.completeMoveAndVerify();
  }

  @Test
  void targetWithASlowStoreServesNoStaleRecord() {
    move.startClients().resizeUntil(CHUNK);
    slowDisk(scenario.getLeader(TARGET_ID));

    move.completeMoveAndVerify();
  }

  @Test
  void releasedSlotsStayFrozenAndStoredWhileTheLastChunkIsLost() {
    Filter filter = scenario.dropMessages(LAST_CHUNK);
    move.startClients().resizeUntil(LAST_CHUNK);
    scenario.runForMillis(3_000);
    scenario.network.removeFilter(filter);

    move.completeMoveAndVerify();
  }

  /** Only a gateway that no refusal has redirected still sends to the source. */
  @Test
  void firstWriteLongAfterTheReleaseWaitsForTheTarget() {
    long instanceKey = move.createMovingRegister();
    Machine gateway = scenario.getLeader(SOURCE_ID);
    Filter filter = scenario.dropMessages(LAST_CHUNK);
    move.resizeUntil(LAST_CHUNK);
    scenario.runForMillis(10_000);
    List<CallResult> write =
        scenario.startCall(gateway, Commands.setVariable(instanceKey, "value", 1));
    scenario.runForMillis(500);
    scenario.network.removeFilter(filter);

    requireOk(scenario.waitForResult(write));
    move.completeMoveAndVerify();
    assertThat(scenario.readRegister(gateway, instanceKey)).isEqualTo(1);
  }

  @Test
  void cancellationAfterTheReleaseCompletesTheMove() {
    move.startClients().resizeUntil(LAST_CHUNK);
    Filter filter = dropMessagesFrom(scenario.getLeader(TARGET_ID), Envelope::hasControl);
    move.cancelResize();
    scenario.runForMillis(500);
    scenario.network.removeFilter(filter);

    move.completeMoveAndVerify();
  }

  @Test
  void leaderWithOldMetadataKeepsSlotsThatHaveReturned() {
    long instanceKey = move.createMovingRegister();
    move.resizeUntil(CHUNK);
    Machine controlLeader = scenario.getLeader(Scenario.CONTROL_GROUP_ID);
    List<Machine> followers = new ArrayList<>(scenario.getFollowers(SOURCE_ID));
    followers.sort(Comparator.comparing(follower -> follower == controlLeader));
    Machine outdated = followers.getFirst();
    move.waitForEvent(
        "the completion",
        () ->
            outdated.getNode().core().getMetadata().getMovesList().stream()
                .anyMatch(slotMove -> slotMove.getPhase() == SlotMove.Phase.COMPLETED));
    Filter filter = dropMessagesTo(outdated, Envelope::hasControl);
    move.moveSlotsBack();
    dropMessagesFrom(
        followers.getLast(),
        envelope -> envelope.getRaft().hasVoteRequest() && isForSource(envelope));
    restartLeader(SOURCE_ID);
    assertThat(scenario.getLeader(SOURCE_ID)).isSameAs(outdated);
    scenario.network.removeFilter(filter);

    readInstance(instanceKey);
    move.stopClientsAndVerify();
  }

  @Test
  void lateRedirectToARetiredPartitionIsIgnored() {
    long instanceKey = move.createMovingRegister();
    Machine gateway = scenario.getFollowers(SOURCE_ID).getFirst();
    Filter filter = scenario.dropMessages(LAST_CHUNK);
    move.resizeUntil(LAST_CHUNK);
    List<Envelope> redirects =
        move.recordMessages(envelope ->
            envelope.getResponses().getResponsesList().stream().anyMatch(Response::hasSlotOwner));
    scenario.startCall(gateway, Commands.getInstance(instanceKey));
    Envelope redirect = scenario.waitForResult(redirects);
    scenario.network.removeFilter(filter);
    move.waitForOwner(TARGET_ID);
    move.moveSlotsBack();
    scenario.waitForConvergence();
    scenario.deliverMessage(scenario.getLeader(SOURCE_ID), gateway, redirect);
    scenario.runForMillis(10);

    requireOk(scenario.callGateway(gateway, Commands.getInstance(instanceKey)));
  }

  private InstanceView readInstance(long instanceKey) {
    return requireOk(move.callCluster(Commands.getInstance(instanceKey))).getInstance();
  }

  private void restartLeader(int groupId) {
    Machine leader = scenario.getLeader(groupId);
    leader.stop(Termination.KILL);
    scenario.runForMillis(1_500);
    leader.start();
  }

  /** Delivers each chunk to the current leader of its partition, unless that is retired. */
  private void deliverChunks(List<Envelope> chunks) {
    for (Envelope chunk : List.copyOf(chunks)) {
      RunningNode leader = scenario.cluster.findLeader(chunk.getHandoff().getToPartitionId());
      if (leader != null) {
        scenario.deliverMessage(
            scenario.getLeader(SOURCE_ID), scenario.cluster.getMachine(leader.getNodeId()), chunk);
      }
    }
    scenario.runForMillis(100);
  }

  private Filter dropMessagesFrom(Machine sender, Predicate<Envelope> condition) {
    return addFilter((fromNodeId, _, envelope) ->
        fromNodeId == sender.getNodeId() && condition.test(envelope) ? Filter.DROP : Filter.PASS);
  }

  private Filter dropMessagesTo(Machine receiver, Predicate<Envelope> condition) {
    return addFilter((_, toNodeId, envelope) ->
        toNodeId == receiver.getNodeId() && condition.test(envelope) ? Filter.DROP : Filter.PASS);
  }

  private Filter addFilter(Filter filter) {
    scenario.network.addFilter(filter);
    return filter;
  }

  private static boolean isForSource(Envelope envelope) {
    return envelope.getRaft().getGroupId() == SOURCE_ID;
  }

  private static void slowDisk(Machine machine) {
    machine.getNode().process().setDiskLatency(Latency.ofMillis(30, 60));
  }

  private static ControlRequest createSecondVersion() throws IOException {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    try (InputStream model = Commands.class.getResourceAsStream("register.bpmn")) {
      request
          .getDeployBuilder()
          .addResourcesBuilder()
          .setName("register.bpmn")
          .setContent(ByteString.readFrom(model).concat(ByteString.copyFromUtf8("<!-- 2 -->")))
          .addProcessesBuilder()
          .setProcessId("register");
    }
    return request.build();
  }
}
