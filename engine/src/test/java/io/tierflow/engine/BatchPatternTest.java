package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A batch must apply a pattern to the text that a search has: that of the variable's event. */
class BatchPatternTest extends EngineFixture {
  @Test
  void selectsLikeASearchByTheEndOfAShortValue() {
    assertBatchSelectsLikeSearch(8_000);
  }

  @Test
  @ExpectedFailure(message = "cancellation by the batch")
  void selectsLikeASearchByTheEndOfALongValue() {
    assertBatchSelectsLikeSearch(9_000);
  }

  private void assertBatchSelectsLikeSearch(int prefixLength) {
    cluster.historyLevel = Level.VARIABLES;
    EventReplay replay = new EventReplay(cluster);
    long key =
        deployAndStart(
            "{'text':'" + "a".repeat(prefixLength) + "suffix'}",
            connectItems(START, createTask("work")));
    boolean isFoundBySearch =
        replay.readEvents().stream()
            .anyMatch(event -> event.getVariable().getValue().contains("suffix"));
    Request.Builder request = client.startRequest(Batches.HOME_SLOT);
    BatchChange.Creation.Builder creation = request.getChangeBatchBuilder().getCreateBuilder();
    creation
        .addBoundsBuilder()
        .addSlots(Slots.createRange(0, Slots.COUNT))
        .setCounter(cluster.nextCounter);
    creation
        .getDefinitionBuilder()
        .setCancel(true)
        .getFilterBuilder()
        .addVariablesBuilder()
        .setField(FilterCondition.Field.VARIABLE)
        .setVariableName("text")
        .setOperator(FilterCondition.Operator.LIKE)
        .addValues("*suffix*");

    client.sendAndExpectOk(request);
    cluster.runFor(30_000);

    assertThat(!client.isRunning(key)).as("cancellation by the batch").isEqualTo(isFoundBySearch);
  }
}
