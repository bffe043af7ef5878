package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.BatchAnswer;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.BatchItem;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.BatchQuery;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.FilterCondition.Field;
import io.tierflow.protocol.schema.FilterCondition.Operator;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Creates, changes and reads batches. */
abstract class BatchFixture extends EngineFixture {
  static final String TWO_TASKS = connectItems(START, createTask("a"), createTask("b"));

  final RepairClient repair = new RepairClient(client);

  static FilterCondition.Builder createCondition(Field field, Operator operator, String... values) {
    return FilterCondition.newBuilder()
        .setField(field)
        .setOperator(operator)
        .addAllValues(List.of(values));
  }

  static BatchDefinition.Builder select(FilterCondition.Builder... conditions) {
    BatchDefinition.Builder definition = BatchDefinition.newBuilder();
    Arrays.stream(conditions).forEach(definition.getFilterBuilder()::addConditions);
    return definition;
  }

  static BatchDefinition.Builder selectProcess(String processId) {
    return select(createCondition(Field.PROCESS_ID, Operator.IN, processId));
  }

  void assertSelected(BatchDefinition.Builder definition, Long... expectedKeys) {
    long batchKey =
        waitForEnd(createBatch(definition.setCancel(true).setIsDryRun(true))).getBatchKey();
    assertThat(listItems(BatchQuery.Items.newBuilder().setBatchKey(batchKey)))
        .map(BatchItem::getKey)
        .containsExactlyInAnyOrder(expectedKeys);
  }

  static void assertOutcome(
      BatchView batch, BatchView.State state, long completedCount, long failedCount) {
    assertThat(batch)
        .extracting(BatchView::getState, BatchView::getCompletedCount, BatchView::getFailedCount)
        .containsExactly(state, completedCount, failedCount);
  }

  long createKeyedBatch(long id, BatchDefinition.Builder definition) {
    return createBatch(
        client
            .startRequest(Batches.HOME_SLOT)
            .setRequestId(RequestId.newBuilder().setHigh(id).setClientSupplied(true)),
        definition.setResolveWithRetries(1));
  }

  long createBatch(BatchDefinition.Builder definition) {
    return createBatch(client.startRequest(Batches.HOME_SLOT), definition);
  }

  long createBatch(Request.Builder request, BatchDefinition.Builder definition) {
    BatchChange.Creation.Builder creation =
        request.getChangeBatchBuilder().getCreateBuilder().setDefinition(definition);
    IntStream.of(0, MemoryCluster.HALF)
        .forEach(slot ->
            creation.addBounds(
                sendQuery(slot, BatchQuery.newBuilder().setGetKeyBound(true)).getKeyBound()));
    return client.sendAndExpectOk(request).getBatchAnswer().getBatches(0).getBatchKey();
  }

  Request.Builder createModeRequest(long batchKey, BatchMode mode) {
    return client
        .startRequest(Batches.HOME_SLOT)
        .setChangeBatch(BatchChange.newBuilder().setBatchKey(batchKey).setSetMode(mode));
  }

  BatchView getBatch(long batchKey) {
    return sendQuery(Batches.HOME_SLOT, BatchQuery.newBuilder().setGetBatch(batchKey))
        .getBatches(0);
  }

  BatchView waitForEnd(long batchKey) {
    cluster.waitUntil(() -> Batches.hasEnded(getBatch(batchKey)));
    return getBatch(batchKey);
  }

  List<BatchItem> listItems(BatchQuery.Items.Builder query) {
    List<BatchItem> items = new ArrayList<>();
    BatchAnswer page =
        BatchAnswer.newBuilder().setLastPosition(BatchItem.getDefaultInstance()).build();
    while (page.hasLastPosition()) {
      page =
          sendQuery(
              Keys.getSlot(page.getLastPosition().getKey()),
              BatchQuery.newBuilder()
                  .setListItems(query.setLimit(7).setAfter(page.getLastPosition())));
      items.addAll(page.getItemsList());
    }
    return items;
  }

  BatchAnswer sendQuery(int slot, BatchQuery.Builder query) {
    return client
        .sendAndExpectOk(client.startRequest(slot).clearRequestId().setQueryBatch(query))
        .getBatchAnswer();
  }
}
