package io.tierflow.engine.execution.start;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.index.TaskQueue;
import io.tierflow.engine.schema.SuspendedStart;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The index of the channels whose next start message waits for no lock, but for its start event,
 * which the latest version of the process lacks. Each installation and each acquired slot makes it
 * look for the events that have returned. An entry is due when its message expires, and then gives
 * way to one for the channel's next message.
 */
public final class SuspendedStarts {
  private static final int SLOTS_PER_SCAN = 128;
  private static final int PAGE_SIZE = 32;

  private final EngineHost host;
  private final ActionExecutor executor;
  private final DueIndex index;
  private final TaskQueue tasks;

  /** The slots that need a new pass over their entries. */
  private final BitSet unscannedSlots = new BitSet();

  /** What is left of the current passes. */
  private final Queue<KeyRange> remainingRanges = new ArrayDeque<>();

  private boolean isScanning;

  /** As {@link Execution#executeAction}. */
  @FunctionalInterface
  public interface ActionExecutor {
    void executeAction(Transaction transaction, Consumer<Execution> action);
  }

  public SuspendedStarts(EngineHost host, ActionExecutor executor) {
    this.host = host;
    this.executor = executor;
    this.tasks = new TaskQueue(host);
    this.index =
        new DueIndex(
            host,
            new DueIndex.Settings(RecordKind.SUSPENDED_START, 0, 1),
            (transaction, entries) -> checkEntry(transaction, entries.getFirst().key()));
  }

  public DueIndex getIndex() {
    return index;
  }

  /** Repeating this for the same {@code message} adds no entry. */
  public void addEntry(
      Execution execution, Channel channel, String processId, BufferedMessage message) {
    Transaction transaction = execution.getTransaction();
    // The TTL of a message that is still held may begin at any time.
    long dueMillis =
        message.getExpiryMillis() > execution.getTimeMillis()
            ? message.getExpiryMillis()
            : execution.getTimeMillis() + Math.max(1, message.getTimeToLiveMillis());
    index.putEntry(
        transaction,
        index
            .startKey(transaction.getSlot(), dueMillis)
            .addLong(message.getKey())
            .addString(processId)
            .build(),
        SuspendedStart.newBuilder().setChannel(channel.getRef()).setProcessId(processId).build());
  }

  public void onLatestVersionsChanged() {
    unscannedSlots.set(0, Slots.COUNT);
  }

  /** A deployment may have been installed while no owner of a slot served it. */
  public void acquireSlots(SlotRange slots) {
    unscannedSlots.set(slots.getStart(), slots.getEnd());
  }

  public void releaseSlots(SlotRange slots) {
    tasks.releaseSlots(slots);
  }

  public void onTick() {
    if (isScanning || tasks.getSize() > 0 || index.hasUnprobedSlots()) {
      return;
    }
    if (remainingRanges.isEmpty() && !unscannedSlots.isEmpty()) {
      unscannedSlots.stream()
          .filter(index::mayHaveEntries)
          .forEach(
              slot -> remainingRanges.add(RecordKind.SUSPENDED_START.startKey(slot).buildRange()));
      unscannedSlots.clear();
    }
    if (!remainingRanges.isEmpty()) {
      scanPages(
          Stream.generate(remainingRanges::poll)
              .limit(SLOTS_PER_SCAN)
              .filter(Objects::nonNull)
              .toList());
    }
  }

  private void scanPages(List<KeyRange> ranges) {
    isScanning = true;
    host.scanRanges(
        ranges,
        PAGE_SIZE,
        pages -> {
          isScanning = false;
          for (int rangeIndex = 0; rangeIndex < ranges.size(); rangeIndex++) {
            List<KeyValue> page = pages.get(rangeIndex);
            if (page.size() == PAGE_SIZE) {
              remainingRanges.add(ranges.get(rangeIndex).getRangeAfter(page.getLast().key()));
            }
            page.forEach(entry -> submitCheck(entry.key()));
          }
        });
  }

  private void submitCheck(ByteString key) {
    int slot = StorageKeys.getSlotOrNamespace(key);
    if (host.ownsSlot(slot)) {
      tasks.addTask(slot, transaction -> checkEntry(transaction, key));
    }
  }

  private void checkEntry(Transaction transaction, ByteString key) {
    executor.executeAction(transaction, execution -> resumeIfPossible(execution, key));
  }

  private static void resumeIfPossible(Execution execution, ByteString key) {
    WorkflowState state = execution.getState();
    SuspendedStart entry = state.readRecord(key, SuspendedStart.parser());
    if (entry == null) {
      return;
    }
    String processId = entry.getProcessId();
    boolean hasStartEvent =
        state
            .getDefinitions()
            .readLatest(processId)
            .getStartMessageNamesList()
            .contains(entry.getChannel().getName());
    if (hasStartEvent || DueIndex.getDueMillis(key) <= execution.getTimeMillis()) {
      execution.getTransaction().delete(key);
      Channel channel = state.getChannel(entry.getChannel());
      execution.getStartLockTransitions().resumeStarts(channel.getMailbox(), processId);
      execution.getCorrelator().requestMatch(channel, channel.getGroup(processId), 0);
    }
  }
}
