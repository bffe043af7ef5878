package io.tierflow.engine.execution.start;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.definition.MessageStart;
import io.tierflow.engine.execution.ActionExecutor;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.index.RangeScanner;
import io.tierflow.engine.schema.LatestDefinition;
import io.tierflow.engine.schema.SuspendedStart;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyValue;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The index of the channels whose next start message waits for no lock, but for its start event,
 * which the latest version of the process lacks. Each acquired slot, and each installation that
 * adds an awaited event, makes it look for the events that have returned. An entry is due when its
 * message expires, and then gives way to one for the channel's next message. A resumed start counts
 * from the installation, however late the scan reaches it.
 */
public final class SuspendedStarts {

  private final DueIndex index;
  private final RangeScanner scanner;

  /** The slots that need a new pass over their entries. */
  private final BitSet unscannedSlots = new BitSet();

  /** Includes the start event of each entry that no pending scan will visit. */
  private final Set<MessageStart> awaitedStarts = new HashSet<>();

  public SuspendedStarts(EngineHost host, ActionExecutor<MessageContext> executor) {
    BiConsumer<Transaction, KeyValue> check =
        (transaction, entry) ->
            executor.executeAction(
                transaction, execution -> resumeIfPossible(execution, entry.key()));
    this.index =
        new DueIndex(
            host,
            new DueIndex.Settings(RecordKind.SUSPENDED_START, 0, 1),
            (transaction, entries) -> check.accept(transaction, entries.getFirst()));
    this.scanner =
        new RangeScanner(
            host, index::mayHaveEntries, entry -> transaction -> check.accept(transaction, entry));
  }

  public DueIndex getIndex() {
    return index;
  }

  /** Repeating this for the same unexpired {@code message} adds no entry. */
  public void addEntry(
      MessageContext execution, Channel channel, String processId, BufferedMessage message) {
    Transaction transaction = execution.getTransaction();
    awaitedStarts.add(new MessageStart(processId, channel.getName()));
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

  /** The installation's acknowledgement waits for the scan, so only an awaited event causes one. */
  public void onStartEventsInstalled(Set<MessageStart> installedStarts) {
    if (awaitedStarts.removeAll(installedStarts)) {
      unscannedSlots.set(0, Slots.COUNT);
    }
  }

  /** A deployment may have been installed while no owner of a slot served it. */
  public void acquireSlots(SlotRange slots) {
    unscannedSlots.set(slots.getStart(), slots.getEnd());
  }

  public void releaseSlots(SlotRange slots) {
    scanner.releaseSlots(slots);
  }

  /** Whether a start event may have returned for an entry that has not been resumed. */
  public boolean isScanPending() {
    return !scanner.isFinished() || unscannedSlots.stream().anyMatch(index::mayHaveEntries);
  }

  public void onTick() {
    if (!unscannedSlots.isEmpty() && scanner.isIdle() && !index.hasUnprobedSlots()) {
      unscannedSlots.stream()
          .filter(index::mayHaveEntries)
          .forEach(
              slot -> scanner.addRange(RecordKind.SUSPENDED_START.startKey(slot).buildRange()));
      unscannedSlots.clear();
    }
    scanner.onTick();
  }

  private void resumeIfPossible(MessageContext execution, ByteString key) {
    WorkflowState state = execution.getState();
    SuspendedStart entry = state.readRecord(key, SuspendedStart.parser());
    if (entry == null) {
      return;
    }
    String processId = entry.getProcessId();
    LatestDefinition latest = state.getDefinitions().readLatest(processId);
    boolean hasStartEvent =
        latest.getStartMessageNamesList().contains(entry.getChannel().getName());
    if (!hasStartEvent) {
      awaitedStarts.add(new MessageStart(processId, entry.getChannel().getName()));
    } else if (latest.getInstalledAtMillis() != 0) {
      execution
          .getStartLockTransitions()
          .setResumeMillis(processId, execution.toSlotTime(latest.getInstalledAtMillis()));
    }
    if (hasStartEvent || DueIndex.getDueMillis(key) <= execution.getTimeMillis()) {
      execution.getTransaction().delete(key);
      Channel channel = state.getChannel(entry.getChannel());
      execution.getStartLockTransitions().resumeStarts(channel.getMailbox(), processId);
      execution.getCorrelator().requestMatch(channel, channel.getGroup(processId), 0);
    }
  }
}
