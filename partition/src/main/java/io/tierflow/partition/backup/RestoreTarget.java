package io.tierflow.partition.backup;

import io.tierflow.archive.schema.SlotOrigin;
import io.tierflow.engine.api.Engine;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.PartitionCounters;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Mutations;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.RestoreReport;
import io.tierflow.protocol.schema.SlotRange;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes the partition through a restore. It serves no slot from the check until the finish, which
 * its header records, so neither a new leader nor stale metadata ends or repeats that pause.
 */
public final class RestoreTarget {
  private final PartitionState state;
  private final Engine engine;
  private final Runnable onProgress;

  /** The owned slots, while they are not served. No slot moves during a restore. */
  private List<SlotRange> pausedRanges = List.of();

  private @Nullable SlotLoader loader;

  /** Must precede the engine's acquisition of the served slots. */
  public RestoreTarget(PartitionState state, Engine engine, Runnable onProgress) {
    this.state = state;
    this.engine = engine;
    this.onProgress = onProgress;
    if (state.counters.isRestoring) {
      stopServing();
    }
  }

  public void advanceRestore() {
    Restore restore = state.environment.metadata.getRestore();
    PartitionCounters counters = state.counters;
    if (restore.getId() > counters.restoreId && Restores.isPausing(restore)) {
      beginRestore(restore.getId());
    }
    boolean isStale =
        restore.getId() < counters.restoreId
            || (restore.getId() == counters.restoreId
                && restore.getPhase() == Restore.Phase.OPENING);
    if (!counters.isRestoring || isStale) {
      return;
    }
    if (restore.getId() > counters.restoreId || restore.getPhase() == Restore.Phase.REFUSED) {
      resumeServing();
      return;
    }
    if (loader == null) {
      loader = new SlotLoader(state, restore, pausedRanges, onProgress);
      loader.start();
    }
    loader.advanceLoad(restore);
    if (restore.getPhase() == Restore.Phase.FINISHED && loader.isLoaded(restore)) {
      finishRestore(restore, loader.getOrigins());
    }
  }

  public Optional<RestoreReport> createReport() {
    return Optional.ofNullable(loader).map(SlotLoader::createReport);
  }

  public void close() {
    if (loader != null) {
      loader.close();
      loader = null;
    }
  }

  private void beginRestore(long restoreId) {
    close();
    if (!state.counters.isRestoring) {
      stopServing();
      pausedRanges.forEach(engine::onSlotsReleased);
    }
    state.counters.restoreId = restoreId;
    state.counters.isRestoring = true;
    state.pipeline.requestHeaderWrite();
  }

  /**
   * The sources' headers continue as after a handoff. Their slot directories, reference scans and
   * uptime offsets describe the old cluster, and are not taken.
   */
  private void finishRestore(Restore restore, List<SlotOrigin> origins) {
    if (!state.clock.advanceTime() || !state.clock.isSynchronized()) {
      return;
    }
    PartitionCounters counters = state.counters;
    for (SlotOrigin origin : origins) {
      PartitionHeader source = origin.getHeader();
      counters.mergeHeader(source);
      if (source.getRestoredKeyCounter() != 0) {
        counters.skipKeysBelow(
            Keys.getCounterAfterSource(
                source.getNextKeyCounter(), source.getTimeMillis(), restore.getFinishMillis()));
      }
    }
    counters.skipKeysBelow(Keys.getRestoredCounter(restore.getFinishMillis()));
    counters.restoredKeyCounter = counters.nextKeyCounter;
    PartitionHeader[] headerBySlot = new PartitionHeader[Slots.COUNT];
    for (SlotOrigin origin : origins) {
      origin
          .getSlotsList()
          .forEach(slots ->
              Arrays.fill(headerBySlot, slots.getStart(), slots.getEnd(), origin.getHeader()));
    }
    state.clock.restoreSlots(slot -> headerBySlot[slot], restore.getStandby().getPromotionMillis());
    state.pipeline.openEntry().addMutation(Mutations.createDelete(SlotLoader.STORAGE_KEY));
    // The loaded records have bypassed the overlay.
    pausedRanges.forEach(state.overlay::invalidateSlots);
    state.overlay.invalidateAbsentDefinitions(state.session.getAppliedIndex());
    resumeServing();
  }

  private void stopServing() {
    pausedRanges = state.directory.getServingRanges();
    pausedRanges.forEach(state.directory::stopServing);
  }

  private void resumeServing() {
    close();
    state.counters.isRestoring = false;
    state.pipeline.requestHeaderWrite();
    pausedRanges.forEach(state.directory::startServing);
    pausedRanges.forEach(engine::onSlotsAcquired);
    pausedRanges = List.of();
    onProgress.run();
  }
}
