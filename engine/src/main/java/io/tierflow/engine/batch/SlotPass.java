package io.tierflow.engine.batch;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.TransactionExecutor;
import io.tierflow.engine.schema.BatchMessage;
import io.tierflow.engine.schema.SlotCursor;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one mode of one batch in the ordered slots of a partition. It reads the cursors of
 * many slots in one scan, so a slot without items costs no transaction.
 */
final class SlotPass {
  /**
   * Each scan waits for a commit, so few candidates call for long scans. Those delay due timers.
   */
  private static final int MIN_PROBED_SLOTS = 128;

  private static final int MAX_PROBED_SLOTS = 2_048;

  private static final int MAX_SINGLE_DELETIONS = 100;
  private static final int DELETION_COST = 16;

  /** Each has one task or scan at a time, so this is also the number of concurrent reads. */
  private static final int MAX_RUNNING_SLOTS = 16;

  private final TransactionExecutor executor;
  private final EngineHost host;
  private final BatchPacer pacer;
  private final long batchKey;
  private final BatchMode mode;

  /** Null in every mode but RUN, which starts no slot without it. */
  private @Nullable BatchOperation operation;

  private int maxRunningCount = MAX_RUNNING_SLOTS;

  /** The ordered and owned slots that have not been probed. */
  private final BitSet unprobedSlots = new BitSet();

  /** The other ones, until an order omits them. */
  private final Map<Integer, SlotProgress> progressBySlot = new TreeMap<>();

  private final Deque<SlotProgress> waitingSlots = new ArrayDeque<>();
  private final Set<SlotProgress> runningSlots = new HashSet<>();
  private boolean isProbing;
  private int probedSlotCount = MIN_PROBED_SLOTS;

  SlotPass(TransactionExecutor executor, BatchPacer pacer, long batchKey, BatchMode mode) {
    this.executor = executor;
    this.host = executor.services().host();
    this.pacer = pacer;
    this.batchKey = batchKey;
    this.mode = mode;
  }

  BatchMode getMode() {
    return mode;
  }

  /** Returns false, and keeps the operation, unless all ordered slots are done. */
  boolean tryReleaseOperation() {
    boolean isDone =
        unprobedSlots.isEmpty()
            && !isProbing
            && progressBySlot.values().stream().allMatch(progress -> progress.isDone);
    operation = isDone ? null : operation;
    return isDone;
  }

  /**
   * Replaces the ordered slots, and reports on those.
   *
   * @param batchCount the running batches of the partition, which share its concurrent reads
   */
  BatchMessage.Report.Builder assignSlots(
      BitSet slots, @Nullable BatchOperation operation, int batchCount) {
    this.operation = operation;
    maxRunningCount = Math.ceilDiv(MAX_RUNNING_SLOTS, Math.max(1, batchCount));
    removeSlots(progress -> !slots.get(progress.slot) || progress.hasFailed);
    unprobedSlots.clear();
    slots.stream()
        .filter(slot -> host.ownsSlot(slot) && !progressBySlot.containsKey(slot))
        .forEach(unprobedSlots::set);
    BatchMessage.Report.Builder report = BatchMessage.Report.newBuilder();
    BitSet doneSlots = new BitSet();
    for (SlotProgress progress : progressBySlot.values()) {
      doneSlots.set(progress.slot, progress.isDone);
      if (progress.cursor.getLastItemKey() != 0 && mode != BatchMode.DELETE) {
        report.addCursors(progress.cursor.toBuilder().setSlot(progress.slot).clearLastItemKey());
      }
    }
    startSlots();
    return report.setDoneSlots(BatchKeys.encodeSlots(doneSlots));
  }

  void releaseSlots(SlotRange slots) {
    unprobedSlots.clear(slots.getStart(), slots.getEnd());
    removeSlots(progress -> Slots.containsSlot(slots, progress.slot));
  }

  private void removeSlots(Predicate<SlotProgress> filter) {
    progressBySlot.values().stream()
        .filter(filter)
        .forEach(progress -> progress.isAbandoned = true);
    progressBySlot.values().removeIf(progress -> progress.isAbandoned);
    waitingSlots.removeIf(progress -> progress.isAbandoned);
    runningSlots.removeIf(progress -> progress.isAbandoned);
  }

  private void startSlots() {
    if (mode == BatchMode.RUN && operation == null) {
      return;
    }
    while (runningSlots.size() < maxRunningCount && !waitingSlots.isEmpty()) {
      SlotProgress progress = waitingSlots.remove();
      runningSlots.add(progress);
      Runnable onStopped =
          () -> {
            runningSlots.remove(progress);
            startSlots();
          };
      if (operation == null) {
        pacer.runPaced(DELETION_COST, () -> deleteItems(progress, onStopped));
      } else {
        new SlotWalk(executor, pacer, operation, progress, onStopped).scanNextPage();
      }
    }
    if (!isProbing && waitingSlots.size() < MAX_RUNNING_SLOTS && !unprobedSlots.isEmpty()) {
      probeSlots();
    }
  }

  /** Reads the first record of each slot's cursor and items, and of its candidates. */
  private void probeSlots() {
    BatchOperation operation = this.operation;
    List<SlotProgress> probed =
        unprobedSlots.stream().limit(probedSlotCount).mapToObj(SlotProgress::new).toList();
    List<KeyRange> ranges = new ArrayList<>();
    for (SlotProgress progress : probed) {
      unprobedSlots.clear(progress.slot);
      progressBySlot.put(progress.slot, progress);
      ranges.add(BatchKeys.startSlotKey(progress.slot, batchKey).buildRange());
    }
    if (operation != null) {
      probed.forEach(progress -> ranges.add(operation.getCandidateRange(progress.slot, 0)));
    }
    isProbing = true;
    host.scanRanges(
        ranges,
        1,
        pages -> {
          isProbing = false;
          int earlierCount = waitingSlots.size();
          for (int index = 0; index < probed.size(); index++) {
            boolean hasCandidates =
                operation != null && !pages.get(probed.size() + index).isEmpty();
            finishProbe(probed.get(index), pages.get(index), hasCandidates);
          }
          boolean isSparse = waitingSlots.size() - earlierCount < probed.size() / 2;
          probedSlotCount = isSparse ? MAX_PROBED_SLOTS : MIN_PROBED_SLOTS;
          startSlots();
        });
  }

  private void finishProbe(
      SlotProgress progress, List<KeyValue> cursorPage, boolean hasCandidates) {
    if (progress.isAbandoned) {
      return;
    }
    if (!cursorPage.isEmpty()) {
      progress.cursor = Records.parseRecord(SlotCursor.parser(), cursorPage.getFirst().value());
    }
    progress.isDone = mode == BatchMode.DELETE ? cursorPage.isEmpty() : !hasCandidates;
    if (!progress.isDone) {
      waitingSlots.add(progress);
    }
  }

  /** A range deletion costs as much as about 100 single ones. */
  private void deleteItems(SlotProgress progress, Runnable onStopped) {
    KeyRange range = BatchKeys.startSlotKey(progress.slot, batchKey).buildRange();
    host.scanRanges(
        List.of(range),
        MAX_SINGLE_DELETIONS,
        pages ->
            host.submitTask(
                progress.slot,
                new EngineHost.Task() {
                  @Override
                  public void executeTransaction(Transaction transaction) {
                    if (pages.getFirst().size() == MAX_SINGLE_DELETIONS) {
                      transaction.deleteRange(range.start(), range.end());
                    } else if (!progress.isAbandoned) {
                      pages.getFirst().forEach(record -> transaction.delete(record.key()));
                    }
                    transaction.runAfterSuccess(() -> {
                      progress.isDone = true;
                      onStopped.run();
                    });
                  }

                  @Override
                  public void onFailure(RuntimeException failure) {
                    progress.hasFailed = true;
                    onStopped.run();
                  }
                }));
  }
}
