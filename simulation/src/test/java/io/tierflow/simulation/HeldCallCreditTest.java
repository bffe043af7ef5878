package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Request;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Calls that a healthy partition holds for an unreachable one must not use its credit. */
@Tag("simulation")
class HeldCallCreditTest {
  private static final int HEALTHY_PARTITION_ID = 1;
  private static final int UNREACHABLE_PARTITION_ID = 2;
  private static final int OVERLOADED_PARTITION_ID = 3;
  private static final int STEP_COUNT = 300;
  private static final int STEP_MILLIS = 20;
  private static final String REFUSALS = "refusals of calls that need only the healthy partition";

  private final Scenario scenario = new Scenario(1, 3, 3);

  @Test
  void healthyPartitionServesCallsBesideHeldOnes() {
    assertIndependentCallsSucceed(0);
  }

  @Test
  void healthyPartitionServesCallsBesideHeldOnesWhileAThirdReportsAQueue() {
    assertIndependentCallsSucceed(1_000);
  }

  private void assertIndependentCallsSucceed(int queueDelayMillis) {
    scenario.submitOperation(Commands.deployModels(List.of("forking"), "").toBuilder());
    scenario.runForMillis(1_000);
    scenario.dropMessages(
        envelope -> envelope.getSlotCommands().getPartitionId() == UNREACHABLE_PARTITION_ID);
    // The slots are divided into three contiguous ranges, in the order of the partition IDs.
    String remoteKey =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "key" + index)
            .filter(key ->
                1 + Slots.getSlotOfCorrelationKey(key) * 3 / Slots.COUNT
                    == UNREACHABLE_PARTITION_ID)
            .findFirst()
            .orElseThrow();
    Request.Builder heldCreation =
        Commands.createInstance("forking", Commands.createVariables("").put("leftKey", remoteKey));
    List<CallResult> heldResults = new ArrayList<>();
    List<CallResult> independentResults = new ArrayList<>();

    for (int step = 0; step < STEP_COUNT; step++) {
      reportQueueDelay(queueDelayMillis);
      for (int index = 0; index < 2; index++) {
        submitCall(heldCreation.setSlot(1 + (2 * step + index) % 100), heldResults);
      }
      submitCall(Commands.createRegister("register").setSlot(101), independentResults);
      scenario.runForMillis(STEP_MILLIS);
    }
    scenario.runForMillis(2_000);

    assertThat(heldResults).extracting(CallResult::outcome).doesNotContain(Outcome.OK);
    assertThat(
            independentResults.stream()
                .filter(result -> result.outcome() == Outcome.OVERLOADED)
                .count())
        .as(REFUSALS)
        .isZero();
    assertThat(independentResults)
        .hasSize(STEP_COUNT)
        .extracting(CallResult::outcome)
        .containsOnly(Outcome.OK);
  }

  /** Delivers the delay that an overloaded partition attaches to its batches of slot commands. */
  private void reportQueueDelay(int queueDelayMillis) {
    Envelope.Builder envelope = Envelope.newBuilder();
    envelope
        .getSlotCommandsBuilder()
        .setPartitionId(HEALTHY_PARTITION_ID)
        .setQueueDelayMillis(queueDelayMillis);
    Machine sender = scenario.getLeader(OVERLOADED_PARTITION_ID);
    scenario.deliverMessage(sender, scenario.getLeader(HEALTHY_PARTITION_ID), envelope.build());
  }

  private void submitCall(Request.Builder builder, List<CallResult> results) {
    Request request = builder.build();
    RunningNode node = scenario.cluster.getMachine(0).getNode();
    node.loop()
        .execute(() -> node.core().getGateway().submitRequest(request, 10_000, null, results::add));
  }
}
