package io.tierflow.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchCallsTest {
  private static final int HALF = Slots.COUNT / 2;

  private final List<Request> requests = new ArrayList<>();
  private final List<Consumer<CallResult>> callbacks = new ArrayList<>();
  private final List<CallResult> results = new ArrayList<>();

  @Test
  void asksAllPartitionsAtOnceAndAgainForMovedSlots() {
    createBatch(5, BatchDefinition.newBuilder().setCancel(true));
    assertThat(requests).map(Request::getSlot).containsExactly(0, HALF);

    answerBound(1, HALF, Slots.COUNT);
    answerBound(0, 0, 10);
    assertThat(requests.getLast().getSlot()).isEqualTo(10);
    answerBound(2, 10, Slots.COUNT);

    assertThat(requests.getLast().getChangeBatch().getCreate().getBoundsList())
        .map(bound -> bound.getSlots(0))
        .containsExactly(
            Slots.createRange(HALF, Slots.COUNT),
            Slots.createRange(0, 10),
            Slots.createRange(10, HALF));
  }

  @Test
  void severalFailuresGiveOneRefusal() {
    createBatch(5, BatchDefinition.newBuilder().setCancel(true));

    callbacks.forEach(callback -> callback.accept(CallResult.createFailure(Outcome.UNKNOWN, "")));

    assertThat(results).map(CallResult::outcome).containsExactly(Outcome.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "5, 12345"})
  void marksAMissingInstanceFromLevel5(int featureLevel, long expectedKey) {
    BatchDefinition.Builder definition =
        BatchDefinition.newBuilder().setResolveWithRetries(1).setIncludesCalledInstances(true);
    definition.getFilterBuilder().addConditions(FilterCondition.newBuilder().addValues("12345"));
    createBatch(featureLevel, definition);

    answerBound(0, 0, HALF);
    answerBound(1, HALF, Slots.COUNT);
    callbacks.getLast().accept(CallResult.createFailure(Outcome.NOT_FOUND, ""));

    assertThat(requests.getLast().hasChangeBatch()).isTrue();
    assertThat(requests.getLast().getChangeBatch().getCreate().getMissingInstanceKey())
        .isEqualTo(expectedKey);
  }

  private void createBatch(int featureLevel, BatchDefinition.Builder definition) {
    Metadata.Builder metadata = Metadata.newBuilder();
    metadata.addSlotMapBuilder().setPartitionId(1).setSlots(Slots.createRange(0, HALF));
    metadata.addSlotMapBuilder().setPartitionId(2).setSlots(Slots.createRange(HALF, Slots.COUNT));
    new BatchCalls(
            (request, callback) -> {
              requests.add(request);
              callbacks.add(callback);
            },
            results::add,
            () -> featureLevel,
            metadata::build)
        .createBatch(definition.build());
  }

  private void answerBound(int requestIndex, int startSlot, int endSlot) {
    Response.Builder response = Response.newBuilder();
    response
        .getBatchAnswerBuilder()
        .getKeyBoundBuilder()
        .addSlots(Slots.createRange(startSlot, endSlot));
    callbacks.get(requestIndex).accept(new CallResult(Outcome.OK, response.build()));
  }
}
