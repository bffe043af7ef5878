package io.tierflow.partition.index;

import static java.util.Objects.requireNonNull;

import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.LoopContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The {@link IndexBounds} of one loop's replicas, and the background scans that complete them.
 * Confined to the loop.
 */
public final class IndexTracker {
  private static final long STEP_INTERVAL_NANOS = 100_000_000;

  /** With about two seeks per slot, a node that holds all slots has loaded them in about 15 s. */
  private static final int LOADING_SEEKS_PER_STEP = 256;

  /**
   * A stale bound is still correct, but an overdue one costs a new leader a seek at its start.
   * Expiry leaves 14 of them per step, in consecutive slots and so usually in one group.
   */
  private static final int OVERDUE_SEEKS_PER_STEP = 16;

  /** Most other stale bounds are those of busy indexes, which a new leader scans in any case. */
  private static final int STALE_SEEKS_PER_STEP = 2;

  private final LoopContext context;

  /** The groups take turns, and the first is next. */
  private final SequencedMap<Integer, IndexBounds> boundsByGroup = new LinkedHashMap<>();

  private long nextStepNanos;
  private boolean isStepRunning;

  public IndexTracker(LoopContext context) {
    this.context = context;
    nextStepNanos = context.loop().getMonotonicNanos();
  }

  /** Replaces the group's bounds. The caller must record each later write in the result. */
  public IndexBounds trackStore(int groupId, KeyValueReader store) {
    IndexBounds bounds = new IndexBounds(store);
    boundsByGroup.put(groupId, bounds);
    return bounds;
  }

  public void removeGroup(int groupId) {
    boundsByGroup.remove(groupId);
  }

  public IndexBounds getBounds(int groupId) {
    return requireNonNull(boundsByGroup.get(groupId));
  }

  /** Whether a new leader of the group would have to wait for the first pass over its store. */
  public boolean isLoading(int groupId) {
    IndexBounds bounds = boundsByGroup.get(groupId);
    return bounds != null && !bounds.isLoaded();
  }

  public void onTick() {
    long nowNanos = context.loop().getMonotonicNanos();
    if (isStepRunning || nowNanos - nextStepNanos < 0) {
      return;
    }
    nextStepNanos = nowNanos + STEP_INTERVAL_NANOS;
    List<IndexBounds> loading =
        boundsByGroup.values().stream().filter(bounds -> !bounds.isLoaded()).toList();
    if (!loading.isEmpty()) {
      startStep(() -> loadBounds(loading));
      return;
    }
    List<Integer> staleGroupIds =
        boundsByGroup.keySet().stream().filter(id -> getBounds(id).hasStaleBound()).toList();
    if (!staleGroupIds.isEmpty()) {
      List<IndexBounds> stale = staleGroupIds.stream().map(this::getBounds).toList();
      long nowMillis = context.loop().getWallClockMillis();
      boundsByGroup.putLast(staleGroupIds.getFirst(), stale.getFirst());
      startStep(() -> refreshBounds(stale, nowMillis));
    }
  }

  private static void refreshBounds(List<IndexBounds> stale, long nowMillis) {
    int seekCount = 0;
    for (IndexBounds bounds : stale) {
      while (seekCount < OVERDUE_SEEKS_PER_STEP && bounds.refreshOverdueBound(nowMillis)) {
        seekCount++;
      }
    }
    for (int count = 0; count < STALE_SEEKS_PER_STEP; count++) {
      stale.getFirst().refreshStaleBound();
    }
  }

  private static void loadBounds(List<IndexBounds> loading) {
    int seekCount = 0;
    for (IndexBounds bounds : loading) {
      for (; seekCount < LOADING_SEEKS_PER_STEP && !bounds.isLoaded(); seekCount++) {
        bounds.loadNextIndexes();
      }
    }
  }

  private void startStep(Runnable scans) {
    isStepRunning = true;
    context.bindExecutor(context.backgroundPool()).run(scans, () -> isStepRunning = false);
  }
}
