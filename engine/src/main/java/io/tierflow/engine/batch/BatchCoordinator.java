package io.tierflow.engine.batch;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.schema.BatchMessage;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Drives the batches from the partition that owns the home slot. In each round it stores the
 * reports of the last one, and orders each partition's {@link BatchWorker} to work on its pending
 * slots.
 *
 * <p>Orders and reports can be lost, repeated and delayed for any time. A worker obeys only an
 * order with its latest token, which was therefore made after its last order and its last new slot.
 * Only the reports of the current round count, so no later order has a slot that counts as done.
 *
 * <p>A worker starts only once it has the batch's creation. The coordinator delays those, and so
 * bounds their memory on every node, whatever the number of partitions.
 */
public final class BatchCoordinator {
  private static final long ROUND_INTERVAL_MILLIS = 100;
  private static final long ROUND_TIMEOUT_MILLIS = 2_000;

  /** The creations in all unanswered orders. Beyond it, each batch sends one per round. */
  private static final int MAX_SENT_CREATION_BYTES = 4 << 20;

  private static final int LARGE_CREATION_BYTES = 64 << 10;
  private static final int MAX_RUNNING_LARGE_COUNT = 4;

  private final EngineHost host;
  private final DueIndex index;
  private final Map<Long, DrivenBatch> batchesByKey = new LinkedHashMap<>();

  public BatchCoordinator(EngineHost host) {
    this.host = host;
    this.index =
        new DueIndex(
            host,
            new DueIndex.Settings(RecordKind.BATCH_TASK, 0, 1),
            (transaction, entries) -> runTask(transaction, entries.getFirst().key()));
  }

  public DueIndex getIndex() {
    return index;
  }

  public void onReport(BatchMessage message) {
    DrivenBatch batch = batchesByKey.get(message.getBatchKey());
    if (batch != null && batch.roundKey == message.getRoundKey()) {
      batch.reports.add(message.getReport());
      batch.lastReportsByPartition.put(message.getPartitionId(), message);
      batch.awaitedPartitionIds.remove(message.getPartitionId());
      batch.creationReceiverIds.remove(message.getPartitionId());
    }
  }

  public void onTick() {
    if (!batchesByKey.isEmpty()) {
      batchesByKey.values().forEach(DrivenBatch::submitRoundIfDue);
    }
  }

  public void releaseSlots(SlotRange slots) {
    if (Slots.containsSlot(slots, Batches.HOME_SLOT)) {
      batchesByKey.clear();
    }
  }

  private void runTask(Transaction transaction, ByteString taskKey) {
    long batchKey = KeyBuilder.readLastLong(taskKey);
    StoredBatch batch = StoredBatch.findBatch(transaction, index, batchKey);
    if (batch == null || batch.getTaskDueMillis() != DueIndex.getDueMillis(taskKey)) {
      return;
    }
    if (batch.getPendingSlots().isEmpty()) {
      batch.setMode(BatchMode.DELETE);
    } else {
      transaction.runAfterSuccess(() -> batchesByKey.computeIfAbsent(batchKey, DrivenBatch::new));
    }
  }

  /** A batch with pending slots. Its task is one round. */
  private final class DrivenBatch implements EngineHost.Task {
    final long batchKey;
    final Map<Integer, BatchMessage> lastReportsByPartition = new HashMap<>();
    final Set<Integer> awaitedPartitionIds = new HashSet<>();
    final List<BatchMessage.Report> reports = new ArrayList<>();
    long roundKey;
    BatchMode roundMode = BatchMode.RUN;
    long roundStartMillis = host.getMonotonicMillis() - ROUND_TIMEOUT_MILLIS;
    boolean isSubmitted;

    /** 0 until it is read. */
    int creationBytes;

    final Set<Integer> creationReceiverIds = new HashSet<>();

    DrivenBatch(long batchKey) {
      this.batchKey = batchKey;
    }

    void submitRoundIfDue() {
      long ageMillis = host.getMonotonicMillis() - roundStartMillis;
      if (!isSubmitted
          && ageMillis
              >= (awaitedPartitionIds.isEmpty() ? ROUND_INTERVAL_MILLIS : ROUND_TIMEOUT_MILLIS)) {
        isSubmitted = true;
        host.submitTask(Batches.HOME_SLOT, this);
      }
    }

    @Override
    public void executeTransaction(Transaction transaction) {
      // The home slot can move away and back before the host runs a task.
      if (!equals(batchesByKey.get(batchKey))) {
        return;
      }
      StoredBatch batch = requireNonNull(StoredBatch.findBatch(transaction, index, batchKey));
      // A leader of version 0.4.0 may have stored or resumed it without this check.
      if (roundKey == 0
          && batch.getMode() == BatchMode.RUN
          && StoredBatch.findRefusal(transaction, batch.parseCreation()).isPresent()) {
        batch.setMode(BatchMode.SUSPEND);
      }
      if (batch.getMode() == roundMode && !batch.getPendingSlots().isEmpty()) {
        batch.applyReports(reports);
      }
      BitSet pendingSlots = batch.getPendingSlots();
      if (pendingSlots.isEmpty()) {
        transaction.runAfterSuccess(() -> batchesByKey.remove(batchKey));
        return;
      }
      BatchMessage.Order order = BatchMessage.Order.newBuilder().setMode(batch.getMode()).build();
      Map<Integer, BitSet> slotsByPartition = groupByPartition(pendingSlots);
      if (creationBytes == 0) {
        creationBytes = batch.readCreation().size();
      }
      boolean sendsCreation =
          batch.getMode() == BatchMode.RUN
              && slotsByPartition.keySet().stream().anyMatch(this::needsCreation)
              && (!isLarge() || isAmongFirstLarge());
      BatchChange.Creation creation = sendsCreation ? batch.parseCreation() : null;
      long nextRoundKey = transaction.generateKey();
      transaction.runAfterSuccess(() -> {
        beginRound(nextRoundKey, order.getMode());
        slotsByPartition.forEach((partitionId, slots) -> sendOrder(partitionId, slots, creation));
      });
    }

    @Override
    public void onFailure(RuntimeException failure) {
      isSubmitted = false;
      roundStartMillis = host.getMonotonicMillis() + ROUND_TIMEOUT_MILLIS;
    }

    private void beginRound(long key, BatchMode mode) {
      roundKey = key;
      roundMode = mode;
      roundStartMillis = host.getMonotonicMillis();
      isSubmitted = false;
      reports.clear();
      awaitedPartitionIds.clear();
      creationReceiverIds.clear();
    }

    private boolean needsCreation(int partitionId) {
      BatchMessage last = lastReportsByPartition.get(partitionId);
      return last != null && last.getReport().getNeedsCreation();
    }

    private boolean isLarge() {
      return creationBytes > LARGE_CREATION_BYTES && roundMode == BatchMode.RUN;
    }

    private boolean maySendCreation() {
      long sentBytes = 0;
      for (DrivenBatch batch : batchesByKey.values()) {
        sentBytes += (long) batch.creationBytes * batch.creationReceiverIds.size();
      }
      return sentBytes < MAX_SENT_CREATION_BYTES || creationReceiverIds.isEmpty();
    }

    private boolean isAmongFirstLarge() {
      return batchesByKey.values().stream()
          .filter(DrivenBatch::isLarge)
          .limit(MAX_RUNNING_LARGE_COUNT)
          .anyMatch(this::equals);
    }

    private Map<Integer, BitSet> groupByPartition(BitSet slots) {
      Map<Integer, BitSet> slotsByPartition = new TreeMap<>();
      slots.stream()
          .forEach(slot ->
              slotsByPartition
                  .computeIfAbsent(host.getRoutedPartitionId(slot), _ -> new BitSet())
                  .set(slot));
      return slotsByPartition;
    }

    private void sendOrder(int partitionId, BitSet slots, BatchChange.@Nullable Creation creation) {
      BatchMessage last =
          lastReportsByPartition.getOrDefault(partitionId, BatchMessage.getDefaultInstance());
      BatchMessage.Builder message =
          BatchMessage.newBuilder()
              .setBatchKey(batchKey)
              .setRoundKey(roundKey)
              .setPartitionId(partitionId)
              .setToken(last.getToken());
      message.getOrderBuilder().setMode(roundMode).setSlots(BatchKeys.encodeSlots(slots));
      if (creation != null && needsCreation(partitionId) && maySendCreation()) {
        creationReceiverIds.add(partitionId);
        message.getOrderBuilder().setCreation(creation);
      }
      awaitedPartitionIds.add(partitionId);
      host.sendSlotCommand(
          slots.nextSetBit(0), SlotCommand.newBuilder().setBatch(message).build().toByteString());
    }
  }
}
