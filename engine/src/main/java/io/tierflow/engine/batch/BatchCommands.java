package io.tierflow.engine.batch;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.execution.TransactionContext;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.query.SearchCall;
import io.tierflow.engine.repair.ElementMapping;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.BatchAnswer;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.BatchQuery;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.Response;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The requests that create, change and read batches. */
public final class BatchCommands {
  private static final String ENTITY = "batch operation";
  private static final int MAX_STORED_COUNT = 1_000;
  private static final int MAX_UNFINISHED_COUNT = 32;

  private final TransactionContext execution;
  private final Transaction transaction;
  private final DueIndex index;

  public BatchCommands(TransactionContext execution) {
    this.execution = execution;
    this.transaction = execution.getTransaction();
    this.index = execution.getServices().batchTasks();
  }

  public Response changeBatch(BatchChange change) throws Rejection {
    StoredBatch batch =
        change.hasCreate()
            ? createBatch(change.getCreate())
            : setMode(change.getBatchKey(), change.getSetMode());
    return createResponse(BatchAnswer.newBuilder().addBatches(batch.describeBatch()));
  }

  /** Returns null if the response follows later. */
  public @Nullable Response answerQuery(SearchCall call) throws Rejection {
    BatchQuery query = call.request().getQueryBatch();
    BatchAnswer.Builder answer = BatchAnswer.newBuilder();
    if (query.hasListItems()) {
      transaction.runAfterSuccess(new BatchItemListing(call)::startScan);
      return null;
    }
    if (query.hasGetKeyBound()) {
      BitSet ownedSlots = new BitSet();
      IntStream.range(0, Slots.COUNT).filter(call.host()::ownsSlot).forEach(ownedSlots::set);
      // A partition has one counter, and passes it on with each slot that moves.
      answer
          .getKeyBoundBuilder()
          .addAllSlots(Slots.listRanges(ownedSlots))
          .setCounter(Keys.getCounter(transaction.generateKey()));
    } else if (query.getGetBatch() == 0) {
      listBatches().reversed().forEach(batch -> answer.addBatches(batch.describeBatch()));
    } else {
      answer.addBatches(getBatch("get", query.getGetBatch()).describeBatch());
    }
    return createResponse(answer);
  }

  private static Response createResponse(BatchAnswer.Builder answer) {
    return Response.newBuilder().setBatchAnswer(answer).build();
  }

  private StoredBatch createBatch(BatchChange.Creation request) throws Rejection {
    if (request.getMissingInstanceKey() != 0) {
      throw Rejection.createNotFound(
          "resolve the incidents of", "process instance", request.getMissingInstanceKey());
    }
    checkFilter(request);
    BatchChange.Creation.Builder creation = request.toBuilder();
    BatchDefinition definition = request.getDefinition();
    BatchView.Builder view =
        BatchView.newBuilder()
            .setIsDryRun(definition.getIsDryRun())
            .setType(BatchOperation.getType(definition));
    if (definition.hasMigrate()) {
      view.setTargetDefinitionKey(findTargetKey(definition));
      creation
          .getDefinitionBuilder()
          .getMigrateBuilder()
          .setTargetDefinitionKey(view.getTargetDefinitionKey());
    }
    List<StoredBatch> batches = listBatches();
    List<StoredBatch> endedBatches = batches.stream().filter(StoredBatch::hasEnded).toList();
    if (batches.size() - endedBatches.size() >= MAX_UNFINISHED_COUNT) {
      throw new Rejection(
          Response.Status.FAILED_PRECONDITION,
          "Expected to create a batch operation, but %d have not ended, which is the limit. Wait for one, or cancel one"
              .formatted(MAX_UNFINISHED_COUNT));
    }
    if (batches.size() >= MAX_STORED_COUNT) {
      endedBatches.getFirst().setMode(BatchMode.DELETE);
    }
    BitSet slots = new BitSet();
    Batches.findRequiredValues(definition.getFilter(), FilterCondition.Field.INSTANCE_KEY)
        .forEach(key -> slots.set(Keys.getSlot(Long.parseLong(key))));
    if (slots.isEmpty()) {
      slots.set(0, Slots.COUNT);
    }
    return StoredBatch.createBatch(transaction, index, view, creation.build(), slots);
  }

  private void checkFilter(BatchChange.Creation creation) throws Rejection {
    Optional<String> refusal = StoredBatch.findRefusal(transaction, creation);
    if (refusal.isPresent()) {
      throw new Rejection(Response.Status.FAILED_PRECONDITION, refusal.get());
    }
  }

  /** A version that is deployed while the batch runs must not change its target. */
  private long findTargetKey(BatchDefinition definition) throws Rejection {
    List<String> processIds =
        Batches.findRequiredValues(definition.getFilter(), FilterCondition.Field.PROCESS_ID);
    try {
      return ElementMapping.getTarget(
              execution.getState().getDefinitions(),
              definition.getMigrate(),
              processIds.size() == 1 ? processIds.getFirst() : "")
          .getKey();
    } catch (Rejection cause) {
      throw new Rejection(
          cause.getStatus(), "Expected to create a batch migration, but " + cause.getMessage());
    }
  }

  private StoredBatch setMode(long batchKey, BatchMode mode) throws Rejection {
    String intent = mode == BatchMode.RUN ? "resume" : mode.name().toLowerCase(Locale.ROOT);
    StoredBatch batch = getBatch(intent, batchKey);
    if (batch.hasEnded() != (mode == BatchMode.DELETE)) {
      throw Rejection.createInvalidState(
          intent, ENTITY, batchKey, batch.hasEnded() ? "it has ended" : "it has not ended");
    }
    if (mode != batch.getMode()) {
      if (batch.getMode() == BatchMode.CANCEL && !batch.hasEnded()) {
        throw Rejection.createInvalidState(intent, ENTITY, batchKey, "it is being cancelled");
      }
      if (mode == BatchMode.RUN) {
        checkFilter(batch.parseCreation());
      }
      batch.setMode(mode);
    }
    return batch;
  }

  private StoredBatch getBatch(String intent, long batchKey) throws Rejection {
    StoredBatch batch = StoredBatch.findBatch(transaction, index, batchKey);
    if (batch == null || batch.getMode() == BatchMode.DELETE) {
      throw Rejection.createNotFound(intent, ENTITY, batchKey);
    }
    return batch;
  }

  private List<StoredBatch> listBatches() {
    List<Long> keys = StoredBatch.listKeys(transaction);
    keys.forEach(key -> transaction.prefetchKey(BatchKeys.createRecordKey(key)));
    return keys.stream()
        .map(key -> requireNonNull(StoredBatch.findBatch(transaction, index, key)))
        .toList();
  }
}
