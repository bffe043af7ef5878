package io.tierflow.partition.index;

import static java.util.Objects.requireNonNull;

import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.LoopContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The {@link IndexBounds} of one loop's replicas, and the background scans that complete them.
 * Confined to the loop.
 */
public final class IndexTracker {
  private static final long STEP_INTERVAL_NANOS = 100_000_000;

  /** With about two seeks per slot, a node that holds all slots has loaded them in about 15 s. */
  private static final int LOADING_SEEKS_PER_STEP = 256;

  /** A stale bound is still correct. It costs a new leader one seek, so this work can be slow. */
  private static final int REFRESHING_SEEKS_PER_STEP = 8;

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
    boundsByGroup.entrySet().stream()
        .filter(entry -> entry.getValue().hasStaleBound())
        .findFirst()
        .ifPresent(this::startRefresh);
  }

  private void startRefresh(Map.Entry<Integer, IndexBounds> group) {
    IndexBounds bounds = group.getValue();
    boundsByGroup.putLast(group.getKey(), bounds);
    startStep(() -> {
      for (int count = 0; count < REFRESHING_SEEKS_PER_STEP; count++) {
        bounds.refreshStaleBound();
      }
    });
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
