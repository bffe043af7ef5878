package io.tierflow.simulation;

import static io.tierflow.simulation.HeldEffectSimulationTest.createInOtherPartition;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.workload.Commands;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A publication is answered when an instance in another slot has applied its message. */
@Tag("simulation")
class EarlyAnswerTest {
  private static final String KEY = "key";
  private static final int KEY_SLOT = Slots.getSlotOfCorrelationKey(KEY);
  private static final int CHANNEL_PARTITION_ID = 1 + KEY_SLOT / (Slots.COUNT / 2);
  private static final long TTL_MILLIS = 1_000;

  private final Scenario scenario = new Scenario(1, 3, 2);
  private final List<SubscriptionAddress> subscriptions = new ArrayList<>();
  private Machine channelLeader;
  private Machine gateway;
  private long instanceKey;

  @BeforeEach
  void createWaitingInstance() {
    scenario.submitOperation(Commands.deployModels(List.of("forking"), "").toBuilder());
    scenario.network.addFilter((_, _, envelope) -> {
      for (var command : envelope.getSlotCommands().getCommandsList()) {
        subscriptions.add(
            Records.parseRecord(SlotCommand.parser(), command.getPayload()).getSubscription());
      }
      return SimulatedNetwork.Filter.PASS;
    });
    instanceKey =
        createInOtherPartition(
            scenario,
            Commands.createInstance("child", Commands.createVariables("").put("key", KEY)),
            KEY);
    scenario.waitForConvergence();
    channelLeader = scenario.getLeader(CHANNEL_PARTITION_ID);
    gateway = scenario.getLeader(3 - CHANNEL_PARTITION_ID);
    assertThat(gateway).isNotEqualTo(channelLeader);
  }

  @Test
  void answerNeedsNoThirdCommit() {
    stopCommitsAfterTheDelivery();

    List<CallResult> publication = startPublication(gateway);
    scenario.runForMillis(50);

    assertThat(publication).extracting(CallResult::outcome).containsExactly(Outcome.OK);
    assertThat(scenario.callGateway(gateway, Commands.getInstance(instanceKey)).outcome())
        .isEqualTo(Outcome.NOT_FOUND);
  }

  @Test
  void timeToLiveEndsAlthoughTheLeaderThatAnsweredLostItsCommit() {
    stopCommitsAfterTheDelivery();
    assertThat(scenario.waitForResult(startPublication(gateway)).outcome()).isEqualTo(Outcome.OK);

    CallResult repeat = repeatAfterOutage(scenario.dropMessages(Envelope::hasSlotCommands));

    assertThat(repeat.outcome()).isEqualTo(Outcome.OK);
  }

  @Test
  void timeToLiveOfADelayedDeliveryOutlastsAFailover() {
    SimulatedNetwork.Filter loss = scenario.dropMessages(Envelope::hasSlotCommands);
    List<CallResult> publication = startPublication(gateway);
    scenario.runForMillis(800);

    CallResult repeat = repeatAfterOutage(loss);

    assertThat(scenario.waitForResult(publication).outcome()).isEqualTo(Outcome.OK);
    assertThat(repeat.outcome()).isEqualTo(Outcome.ALREADY_EXISTS);
  }

  @Test
  void answerWaitsForEachProcess() {
    Request.Builder creation =
        Commands.createInstance("forking", Commands.createVariables("").put("leftKey", KEY));
    int otherSlot = Keys.getSlot(createInOtherPartition(scenario, creation, "other"));
    assertThat(otherSlot).isNotIn(KEY_SLOT, Keys.getSlot(instanceKey));
    assertThat(otherSlot / (Slots.COUNT / 2)).isEqualTo(KEY_SLOT / (Slots.COUNT / 2));
    SimulatedNetwork.Filter loss =
        scenario.dropMessages(envelope ->
            envelope.getSlotCommands().getCommandsList().stream()
                .anyMatch(command -> command.getSlot() == otherSlot));

    List<CallResult> publication = startPublication(gateway);
    scenario.runForMillis(300);

    assertThat(scenario.callGateway(gateway, Commands.getInstance(instanceKey)).outcome())
        .isEqualTo(Outcome.NOT_FOUND);
    assertThat(publication).isEmpty();
    scenario.network.removeFilter(loss);
    assertThat(scenario.waitForResult(publication).outcome()).isEqualTo(Outcome.OK);
  }

  /** The report is that for a message which the next leader has published under the same key. */
  @Test
  void deposedLeaderDoesNotAnswerAPublicationThatItHasNotCommitted() {
    scenario.isolateMachine(channelLeader);
    List<CallResult> publication = startPublication(channelLeader);
    scenario.runForMillis(20);

    SlotCommand report =
        SlotCommand.newBuilder()
            .setSubscription(subscriptions.getFirst())
            .setAcceptedMessageKey(Long.MAX_VALUE)
            .build();
    Envelope.Builder envelope = Envelope.newBuilder();
    envelope
        .getSlotCommandsBuilder()
        .setPartitionId(CHANNEL_PARTITION_ID)
        .addCommandsBuilder()
        .setSlot(KEY_SLOT)
        .setPayload(report.toByteString());
    scenario.deliverMessage(gateway, channelLeader, envelope.build());
    scenario.runForMillis(100);

    assertThat(publication).isEmpty();
  }

  /** Repeats the message's id after its TTL, while a new leader cannot reach the instance. */
  private CallResult repeatAfterOutage(SimulatedNetwork.Filter slotCommandLoss) {
    channelLeader.stop(Termination.KILL);
    scenario.runForMillis(3 * TTL_MILLIS);
    List<CallResult> repeat = startPublication(gateway);
    scenario.runForMillis(300);
    scenario.network.removeFilter(slotCommandLoss);
    return scenario.waitForResult(repeat);
  }

  private void stopCommitsAfterTheDelivery() {
    boolean[] isDelivered = {false};
    scenario.network.addFilter((senderId, _, envelope) -> {
      if (senderId != channelLeader.getNodeId() || envelope.hasResponses()) {
        return SimulatedNetwork.Filter.PASS;
      }
      boolean isDropped = isDelivered[0];
      isDelivered[0] |= envelope.hasSlotCommands();
      return isDropped ? SimulatedNetwork.Filter.DROP : SimulatedNetwork.Filter.PASS;
    });
  }

  private List<CallResult> startPublication(Machine machine) {
    Request.Builder request =
        Commands.publishMessage("event", KEY, TTL_MILLIS, Commands.createVariables(""));
    request.getPublishMessageBuilder().setMessageId("id");
    return scenario.startCall(machine, request);
  }
}
