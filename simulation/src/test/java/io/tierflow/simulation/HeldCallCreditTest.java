package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork;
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
  private static final String OVERLOAD_OUTCOMES =
      "outcomes of the calls to the overloaded partition";

  private final Scenario scenario = new Scenario(1, 3, 3);
  private long busyUntilNanos;

  @Test
  void healthyPartitionServesCallsBesideHeldOnes() {
    assertIndependentCallsSucceed(0);
  }

  @Test
  void healthyPartitionServesCallsBesideHeldOnesWhileAThirdReportsAQueue() {
    assertIndependentCallsSucceed(1_000);
  }

  @Test
  void overloadBetweenPartitionsIsRefused() {
    assertOverloadIsRefused(false);
  }

  @Test
  @ExpectedFailure(message = OVERLOAD_OUTCOMES)
  void overloadBetweenPartitionsIsRefusedBesideAnUnreachableOne() {
    assertOverloadIsRefused(true);
  }

  /** The overloaded partition serves 200 commands a second, and 400 calls a second need one. */
  private void assertOverloadIsRefused(boolean hasUnreachablePartition) {
    scenario.submitOperation(Commands.deployModels(List.of("forking"), "").toBuilder());
    scenario.runForMillis(1_000);
    if (hasUnreachablePartition) {
      scenario.dropMessages(
          envelope -> envelope.getSlotCommands().getPartitionId() == UNREACHABLE_PARTITION_ID);
    }
    submitCall(createHeldCreation(UNREACHABLE_PARTITION_ID).setSlot(101), new ArrayList<>());
    scenario.network.addFilter((_, _, envelope) ->
        envelope.getSlotCommands().getPartitionId() == OVERLOADED_PARTITION_ID
            ? enqueueCommands(envelope.getSlotCommands().getCommandsCount())
            : SimulatedNetwork.Filter.PASS);
    Request.Builder creation = createHeldCreation(OVERLOADED_PARTITION_ID);
    List<CallResult> results = new ArrayList<>();

    for (int step = 0; step < 2 * STEP_COUNT; step++) {
      reportQueueDelay((int) (enqueueCommands(0) / 1_000_000));
      for (int index = 0; index < 8; index++) {
        submitCall(creation.setSlot(1 + (8 * step + index) % 100), results);
      }
      scenario.runForMillis(STEP_MILLIS);
    }
    scenario.runForMillis(11_000);

    assertThat(results.stream().map(CallResult::outcome).distinct())
        .as(OVERLOAD_OUTCOMES)
        .containsOnly(Outcome.OK, Outcome.OVERLOADED);
  }

  /** Returns the nanoseconds until the overloaded partition has served its queue. */
  private long enqueueCommands(int commandCount) {
    long nowNanos = scenario.scheduler.getNowNanos();
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + commandCount * 5_000_000L;
    return busyUntilNanos - nowNanos;
  }

  /** Returns a creation whose instance waits for a key of the partition. */
  private static Request.Builder createHeldCreation(int partitionId) {
    // The slots are divided into three contiguous ranges, in the order of the partition IDs.
    String remoteKey =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "key" + index)
            .filter(key -> 1 + Slots.getSlotOfCorrelationKey(key) * 3 / Slots.COUNT == partitionId)
            .findFirst()
            .orElseThrow();
    return Commands.createInstance(
        "forking", Commands.createVariables("").put("leftKey", remoteKey));
  }

  private void assertIndependentCallsSucceed(int queueDelayMillis) {
    scenario.submitOperation(Commands.deployModels(List.of("forking"), "").toBuilder());
    scenario.runForMillis(1_000);
    scenario.dropMessages(
        envelope -> envelope.getSlotCommands().getPartitionId() == UNREACHABLE_PARTITION_ID);
    Request.Builder heldCreation = createHeldCreation(UNREACHABLE_PARTITION_ID);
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
