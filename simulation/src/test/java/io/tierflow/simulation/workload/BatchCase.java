package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.api.BatchCalls;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.validation.BatchRequests;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.BatchItem;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.BatchQuery;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Modifies, migrates and cancels a set of instances by batches, of which it suspends some. An
 * instance that is created just after the first batch is no item of that one.
 */
final class BatchCase extends WorkloadCase {
  private final int instanceCount = random.nextInt(1, random.nextInt(5) == 0 ? 40 : 6);
  private final List<Long> instanceKeys = new ArrayList<>();
  private int requestCount;

  BatchCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    if (instanceKeys.size() < instanceCount) {
      createInstance(this::start);
      return;
    }
    createBatch(
        BatchDefinition.newBuilder().setModify(RepairCaseType.createCountingModification()),
        batchKey ->
            createInstance(() -> finishBatch(batchKey, instanceCount, this::migrateInstances)));
  }

  private void migrateInstances() {
    BatchDefinition.Builder migration = BatchDefinition.newBuilder();
    migration
        .getMigrateBuilder()
        .setTargetProcessId(RepairCaseType.PROCESS_IDS.getLast())
        .setMapsEqualIds(true);
    createBatch(
        migration, batchKey -> finishBatch(batchKey, instanceKeys.size(), () -> verifyInstance(0)));
  }

  private void verifyInstance(int index) {
    if (index == instanceKeys.size()) {
      createBatch(
          BatchDefinition.newBuilder().setCancel(true),
          batchKey -> finishBatch(batchKey, instanceKeys.size(), () -> setStep(null)));
      return;
    }
    client.sendUntilAnswered(
        Commands.getInstance(instanceKeys.get(index)),
        null,
        result -> {
          require(
              Commands.getVariable(result, "count") == (index < instanceCount ? 1 : 0)
                  && result
                      .response()
                      .getInstance()
                      .getDefinition()
                      .getProcessId()
                      .equals(RepairCaseType.PROCESS_IDS.getLast()),
              "a batch applies once to each earlier instance",
              () -> index + " of " + instanceCount + ": " + result);
          verifyInstance(index + 1);
        });
  }

  /** Some instances share a slot, and some wait for messages in another. */
  private void createInstance(Runnable next) {
    String placementKey = id + "-" + random.nextInt(4);
    ObjectNode variables =
        Commands.createVariables(placementKey)
            .put("key", random.nextBoolean() ? placementKey : id)
            .put("count", 0);
    Request.Builder creation =
        Commands.createInstance(RepairCaseType.PROCESS_IDS.getFirst(), variables);
    creation.getCreateInstanceBuilder().setBusinessId(id);
    createIdempotently(
        creation,
        createIdempotencyKey(),
        key -> {
          instanceKeys.add(key);
          next.run();
        });
  }

  private void createBatch(BatchDefinition.Builder operation, LongConsumer onCreated) {
    setStep("creation of a batch");
    BatchDefinition.Builder definition = operation.clone();
    definition
        .getFilterBuilder()
        .addConditionsBuilder()
        .setField(FilterCondition.Field.BUSINESS_ID)
        .addValues(id);
    // Only a few batches search all slots, which is slow to simulate.
    if (random.nextInt(8) > 0) {
      definition
          .getFilterBuilder()
          .addConditionsBuilder()
          .setField(FilterCondition.Field.INSTANCE_KEY)
          .addAllValues(instanceKeys.stream().map(String::valueOf).toList());
    }
    startCall(
            result -> {
              if (result.outcome() == Outcome.FAILED_PRECONDITION) {
                // Too many batches have not ended.
                client.retryLater(() -> createBatch(operation, onCreated));
              } else {
                requireOutcome(result, Outcome.OK, "a valid batch is created");
                onCreated.accept(result.response().getBatchAnswer().getBatches(0).getBatchKey());
              }
            })
        .createBatch(definition.build());
  }

  private void finishBatch(long batchKey, int itemCount, Runnable next) {
    setStep("end of batch " + batchKey);
    client.sendUntilAnswered(
        BatchCalls.createQuery(batchKey).toBuilder(),
        null,
        result -> {
          requireOutcome(result, Outcome.OK, "an acknowledged batch is not lost");
          BatchView batch = result.response().getBatchAnswer().getBatches(0);
          Runnable poll = () -> client.retryLater(() -> finishBatch(batchKey, itemCount, next));
          if (Batches.hasEnded(batch)) {
            verifyItems(batch, itemCount, next);
          } else if (batch.getState() == BatchView.State.SUSPENDED) {
            setMode(batchKey, BatchMode.RUN, poll);
          } else if (random.nextInt(12) == 0) {
            setMode(batchKey, BatchMode.SUSPEND, poll);
          } else {
            poll.run();
          }
        });
  }

  private void verifyItems(BatchView batch, int itemCount, Runnable next) {
    require(
        batch.getState() == BatchView.State.COMPLETED && batch.getCompletedCount() == itemCount,
        "a batch counts each item once",
        () -> itemCount + " items: " + batch);
    Runnable deleteBatch = () -> setMode(batch.getBatchKey(), BatchMode.DELETE, next);
    if (random.nextInt(8) > 0) {
      deleteBatch.run();
      return;
    }
    startCall(
            result -> {
              require(
                  result.response().getBatchAnswer().getItemsList().stream()
                      .map(BatchItem::getKey)
                      .toList()
                      .equals(instanceKeys.stream().limit(itemCount).sorted().toList()),
                  "a batch lists each item once",
                  () -> result);
              deleteBatch.run();
            })
        .listItems(
            BatchQuery.Items.newBuilder().setBatchKey(batch.getBatchKey()).setLimit(100).build());
  }

  private void setMode(long batchKey, BatchMode mode, Runnable next) {
    client.sendUntilAnswered(
        BatchRequests.setMode(batchKey, mode).toBuilder(), createIdempotencyKey(), _ -> next.run());
  }

  private BatchCalls startCall(Consumer<CallResult> callback) {
    String key = createIdempotencyKey();
    return new BatchCalls(
        (request, onResult) ->
            client.sendUntilAnswered(
                request.toBuilder(), request.hasChangeBatch() ? key : null, onResult),
        callback);
  }

  private String createIdempotencyKey() {
    return id + "-" + requestCount++;
  }
}
