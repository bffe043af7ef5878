package io.tierflow.gateway.api;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.validation.BatchRequests;
import io.tierflow.gateway.validation.Commands;
import io.tierflow.protocol.BatchFilterLevels;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.BatchAnswer;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.BatchItem;
import io.tierflow.protocol.schema.BatchQuery;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SlotAssignment;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The operations on batches that take several requests. One object serves one client's call. */
public final class BatchCalls {
  /** Sends one request, and calls back on the caller's thread. */
  @FunctionalInterface
  public interface Sender {
    void sendRequest(Request request, Consumer<CallResult> callback);
  }

  private final Sender sender;
  private final Consumer<CallResult> callback;
  private final IntSupplier featureLevel;
  private final Supplier<Metadata> metadata;

  /** The slots for which the creation has a key bound. */
  private final BitSet boundSlots = new BitSet();

  private int pendingBoundCount;
  private boolean hasFailed;

  /** For a cluster at the highest feature level. */
  public BatchCalls(Sender sender, Consumer<CallResult> callback) {
    this(sender, callback, FeatureLevels.SUPPORTED::getMax, Metadata::getDefaultInstance);
  }

  BatchCalls(
      Sender sender,
      Consumer<CallResult> callback,
      IntSupplier featureLevel,
      Supplier<Metadata> metadata) {
    this.metadata = metadata;
    this.featureLevel = featureLevel;
    this.sender = sender;
    this.callback = callback;
  }

  /** All requests share the timeout of {@code options}. Only a change gets its idempotency key. */
  public static BatchCalls startCall(
      ClientApi api, CallOptions options, Consumer<CallResult> callback) {
    long startNanos = System.nanoTime();
    return new BatchCalls(
        (request, onResult) -> {
          long remainingMillis =
              options.timeoutMillis() - Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
          api.submitCommand(
              request,
              new CallOptions(
                  Math.max(0, remainingMillis),
                  request.hasChangeBatch() ? options.idempotencyKey() : null,
                  options.isCancelled()),
              onResult);
        },
        callback,
        api::getFeatureLevel,
        api::getMetadata);
  }

  /** With the key 0, the response has all batches. */
  public static Request createQuery(long batchKey) {
    return Request.newBuilder()
        .setSlot(Batches.HOME_SLOT)
        .setQueryBatch(BatchQuery.newBuilder().setGetBatch(batchKey))
        .build();
  }

  /**
   * First asks each partition for its next key. The batch therefore covers what was acknowledged
   * before this call, and nothing that begins after it, whatever the clocks say.
   */
  public void createBatch(BatchDefinition definition) {
    BatchRequests.checkDefinition(definition);
    collectBounds(BatchChange.Creation.newBuilder().setDefinition(definition));
  }

  /** The response has the batch, and a page of its items. */
  public void listItems(BatchQuery.Items query) {
    sendQuery(
        createQuery(query.getBatchKey()),
        answer -> {
          BatchView batch = answer.getBatches(0);
          boolean hasNoFailure =
              query.getState() == BatchItem.State.FAILED
                  && Batches.hasEnded(batch)
                  && batch.getFailedCount() == 0;
          if (hasNoFailure) {
            sendAnswer(answer.toBuilder());
          } else {
            collectItems(query, answer.toBuilder().setLastPosition(query.getAfter()));
          }
        });
  }

  /** Asks all partitions at once. The slot map may be outdated, so it repeats for what is left. */
  private void collectBounds(BatchChange.Creation.Builder creation) {
    int firstSlot = boundSlots.nextClearBit(0);
    if (firstSlot == Slots.COUNT) {
      checkCreation(creation);
      return;
    }
    Map<Integer, Integer> slotByPartition = new TreeMap<>();
    for (SlotAssignment assignment : metadata.get().getSlotMapList()) {
      int slot = boundSlots.nextClearBit(assignment.getSlots().getStart());
      if (slot < assignment.getSlots().getEnd()) {
        slotByPartition.putIfAbsent(assignment.getPartitionId(), slot);
      }
    }
    Collection<Integer> slots =
        slotByPartition.isEmpty() ? List.of(firstSlot) : slotByPartition.values();
    pendingBoundCount = slots.size();
    slots.forEach(slot -> requestBound(creation, slot));
  }

  private void requestBound(BatchChange.Creation.Builder creation, int slot) {
    sendQuery(
        Request.newBuilder()
            .setSlot(slot)
            .setQueryBatch(BatchQuery.newBuilder().setGetKeyBound(true))
            .build(),
        answer -> {
          // A slot that has moved meanwhile keeps its first bound.
          BitSet newSlots = new BitSet();
          answer
              .getKeyBound()
              .getSlotsList()
              .forEach(slots -> newSlots.set(slots.getStart(), slots.getEnd()));
          newSlots.andNot(boundSlots);
          boundSlots.or(newSlots);
          creation
              .addBoundsBuilder()
              .addAllSlots(Slots.listRanges(newSlots))
              .setCounter(answer.getKeyBound().getCounter());
          if (--pendingBoundCount == 0) {
            collectBounds(creation);
          }
        });
  }

  /**
   * Every partition has answered with its feature level by now. Before that, a node that has not
   * joined or is behind knows only a lower one.
   */
  private void checkCreation(BatchChange.Creation.Builder creation) {
    int level = featureLevel.getAsInt();
    Set<String> processIds = level < 5 ? listProcessIds() : Set.of();
    Optional<String> refusal =
        BatchFilterLevels.findRefusal(
            creation.getDefinition(), level, ids -> ids.stream().anyMatch(processIds::contains));
    if (refusal.isPresent()) {
      callback.accept(CallResult.createFailure(Outcome.INVALID_ARGUMENT, refusal.get()));
      return;
    }
    if (level < 5) {
      creation.getDefinitionBuilder().clearIncludesCalledInstances();
    }
    if (creation.getDefinition().getIncludesCalledInstances()) {
      checkInstance(creation);
    } else {
      sendCreation(creation);
    }
  }

  private Set<String> listProcessIds() {
    return metadata.get().getDeploymentsList().stream()
        .flatMap(deployment -> deployment.getResourcesList().stream())
        .flatMap(resource -> resource.getProcessesList().stream())
        .map(ProcessDefinition::getProcessId)
        .collect(Collectors.toSet());
  }

  /** The engine refuses for a missing instance, since only it knows whether this is a repeat. */
  private void checkInstance(BatchChange.Creation.Builder creation) {
    long instanceKey =
        Long.parseLong(
            Batches.findRequiredValues(
                    creation.getDefinition().getFilter(), FilterCondition.Field.INSTANCE_KEY)
                .getFirst());
    sender.sendRequest(
        Commands.getInstance(instanceKey),
        result -> {
          if (result.outcome() == Outcome.NOT_FOUND) {
            sendCreation(creation.setMissingInstanceKey(instanceKey));
          } else if (result.isOk()) {
            sendCreation(creation);
          } else {
            failCall(result);
          }
        });
  }

  private void sendCreation(BatchChange.Creation.Builder creation) {
    sender.sendRequest(
        Requests.addressToSlot(
            Request.newBuilder().setChangeBatch(BatchChange.newBuilder().setCreate(creation))),
        callback);
  }

  private void collectItems(BatchQuery.Items query, BatchAnswer.Builder page) {
    if (!page.hasLastPosition() || page.getItemsCount() == query.getLimit()) {
      sendAnswer(page);
      return;
    }
    BatchQuery.Items.Builder rest =
        query.toBuilder()
            .setAfter(page.getLastPosition())
            .setLimit(query.getLimit() - page.getItemsCount());
    sendQuery(
        Request.newBuilder()
            .setSlot(Keys.getSlot(rest.getAfter().getKey()))
            .setQueryBatch(BatchQuery.newBuilder().setListItems(rest))
            .build(),
        answer -> collectItems(query, page.clearLastPosition().mergeFrom(answer)));
  }

  private void sendAnswer(BatchAnswer.Builder answer) {
    callback.accept(
        new CallResult(Outcome.OK, Response.newBuilder().setBatchAnswer(answer).build()));
  }

  private void sendQuery(Request query, Consumer<BatchAnswer> onAnswer) {
    sender.sendRequest(
        query,
        result -> {
          if (result.isOk()) {
            onAnswer.accept(result.response().getBatchAnswer());
          } else {
            failCall(result);
          }
        });
  }

  /** {@code result} is that of a query, of which several can fail. */
  private void failCall(CallResult result) {
    if (!hasFailed) {
      hasFailed = true;
      callback.accept(
          result.outcome() == Outcome.UNKNOWN
              ? CallResult.createFailure(
                  Outcome.UNAVAILABLE,
                  "A leader did not answer in time. The request was not applied; retry later")
              : result);
    }
  }
}
