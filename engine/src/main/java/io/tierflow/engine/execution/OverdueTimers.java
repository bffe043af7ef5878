package io.tierflow.engine.execution;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.timer.TimerEntries;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.index.DroppedTimers;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.schema.DueTask;
import io.tierflow.engine.schema.TimerId;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.runtime.KeyValue;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the due timers of an instance that an input must not overtake. */
public final class OverdueTimers {
  private final FlowContext execution;

  public OverdueTimers(FlowContext execution) {
    this.execution = execution;
  }

  /**
   * Returns, in order, the timers of {@code instance} that were due by {@code boundMillis}, and
   * that the input of {@code source} must not overtake. For an instance with very many elements,
   * these are the timers that the index has found. Those suffice for an entry, which the index
   * finds in order unless it has dropped some. Any other input {@linkplain #awaitsScan waits for
   * the scan} first.
   */
  List<HeldInputs.Input> listOverdueTimers(
      Instance instance, @Nullable Object source, long boundMillis) {
    int slot = execution.getTransaction().getSlot();
    if ((source instanceof ByteString && !getDroppedTimers().containsSlot(slot))
        ? instance.areAllElementsLoaded()
        : instance.tryLoadDueElements()) {
      List<TimerId> entries = new TimerEntries(execution, instance).listDueEntries(boundMillis);
      return entries.isEmpty()
          ? List.of()
          : entries.stream()
              .map(execution.getDueTasks()::createKey)
              .takeWhile(key -> precedesSource(key, source))
              .map(this::createInput)
              .toList();
    }
    Stream<ByteString> foundKeys =
        execution.getServices().dueTasks().getUnfinishedEntries(slot).stream()
            .takeWhile(entry ->
                DueIndex.getDueMillis(entry.key()) <= boundMillis
                    && precedesSource(entry.key(), source))
            .filter(entry -> isPendingTimer(entry, instance))
            .map(KeyValue::key);
    // An entry fires the late timers that precede it by itself.
    Stream<ByteString> loadedKeys =
        source instanceof ByteString || !instance.hasLateTimers()
            ? Stream.empty()
            : new TimerEntries(execution, instance)
                .listDueEntries(boundMillis).stream().map(execution.getDueTasks()::createKey);
    return Stream.of(streamHeldTimers(instance, source, boundMillis), foundKeys, loadedKeys)
        .flatMap(keys -> keys)
        .distinct()
        .sorted(ByteString.unsignedLexicographicalComparator())
        .map(this::createInput)
        .toList();
  }

  /**
   * Returns the first timer entry of {@code instance} that a scan has found and that is due before
   * {@code boundMillis}, other than those of {@code excludedOwnerKey}. No unknown entry precedes
   * it.
   */
  @Nullable TimerId findScannedTimer(Instance instance, long boundMillis, long excludedOwnerKey) {
    Transaction transaction = execution.getTransaction();
    HeldInputs inputs = execution.getServices().holds().getInputs();
    ByteString droppedKey = getDroppedTimers().findFirstKey(instance.getKey());
    Stream<ByteString> foundKeys =
        execution.getServices().dueTasks().getUnfinishedEntries(transaction.getSlot()).stream()
            .filter(entry -> isPendingTimer(entry, instance))
            .map(KeyValue::key);
    return Stream.of(inputs.getDueKeys(instance.getKey()).stream(), foundKeys)
        .flatMap(keys ->
            keys.takeWhile(key ->
                    DueIndex.getDueMillis(key) < boundMillis && precedesSource(key, droppedKey))
                .filter(key ->
                    DueTasks.isTimerKey(key) && parseKey(key).getOwnerKey() != excludedOwnerKey)
                .filter(key -> transaction.get(key) != null)
                .limit(1))
        .min(ByteString.unsignedLexicographicalComparator())
        .map(OverdueTimers::parseKey)
        .orElse(null);
  }

  /** Frees the capacity that the deleted {@code entry} may take among the held inputs. */
  void discardHeldEntry(Instance instance, TimerId entry) {
    HeldInputs inputs = execution.getServices().holds().getInputs();
    ByteString key = execution.getDueTasks().createKey(entry);
    execution.getTransaction().runAfterSuccess(() -> inputs.discardInput(instance.getKey(), key));
  }

  /** A timer that was found while the first input waited is queued behind that input. */
  Stream<ByteString> streamHeldTimers(
      Instance instance, @Nullable Object source, long boundMillis) {
    HeldInputs inputs = execution.getServices().holds().getInputs();
    return inputs.hasEarlierInput(instance.getKey(), source)
        ? Stream.empty()
        : inputs.getDueKeys(instance.getKey()).stream()
            .takeWhile(
                key -> DueIndex.getDueMillis(key) <= boundMillis && precedesSource(key, source))
            .filter(DueTasks::isTimerKey);
  }

  /** Returns whether {@link #listOverdueTimers} may lack timers that the index has yet to find. */
  public boolean awaitsScan(Instance instance, @Nullable Object source, long boundMillis) {
    if (source instanceof ByteString || !instance.hasUnsearchableTimers(boundMillis)) {
      return false;
    }
    DueIndex index = execution.getServices().dueTasks();
    ByteString droppedKey = getDroppedTimers().findFirstKey(instance.getKey());
    return (droppedKey != null && DueIndex.getDueMillis(droppedKey) <= boundMillis)
        || index.mayHaveUnscannedTimers(execution.getTransaction().getSlot(), boundMillis);
  }

  DroppedTimers getDroppedTimers() {
    return execution.getServices().dueTasks().getDroppedTimers();
  }

  private static TimerId parseKey(ByteString key) {
    return TimerEntries.createId(
        DueIndex.getDueMillis(key),
        KeyBuilder.readLong(key, KeyBuilder.HEADER_BYTES + Long.BYTES),
        (int) KeyBuilder.readLastLong(key));
  }

  static boolean precedesSource(ByteString key, @Nullable Object source) {
    return !(source instanceof ByteString sourceKey)
        || ByteString.unsignedLexicographicalComparator().compare(key, sourceKey) < 0;
  }

  /** The timer may have fired as a held input while the index's own task was still queued. */
  private boolean isPendingTimer(KeyValue entry, Instance instance) {
    DueTask task = Records.parseRecord(DueTask.parser(), entry.value());
    return task.getTimer().getInstance().getInstanceKey() == instance.getKey()
        && execution.getTransaction().get(entry.key()) != null;
  }

  HeldInputs.Input createInput(ByteString key) {
    return new HeldInputs.Input(key, 0, execution.getServices().dueTaskFactory().apply(key));
  }
}
