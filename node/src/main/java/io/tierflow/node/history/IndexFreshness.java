package io.tierflow.node.history;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.history.search.IndexPosition;
import io.tierflow.history.search.SearchException;
import io.tierflow.history.search.SearchException.Reason;
import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.schema.Metadata;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an index may answer for this cluster. An index lacks only events that followed
 * the start of the checkpoint after its cursor, so its lag does not depend on the partitions'
 * calendars. See journal/index-freshness.md. Thread-safe.
 */
final class IndexFreshness {
  /** The documented bound is 30 s. The rest covers the delivery of the metadata and the answer. */
  static final long MAX_LAG_MILLIS = 25_000;

  /** Checkpoints that arrive at the pace of their calendar times for this long are not a replay. */
  private static final long PACE_INTERVAL_MILLIS = 3_000;

  private static final long PACE_TOLERANCE_MILLIS = 1_000;

  /** The start of a checkpoint, as this node has learned of it {@code delayMillis} later. */
  private record Start(long calendarMillis, long arrivalMillis, long delayMillis) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallClockMillis;

  /** The newest checkpoint, and all others that are younger than MAX_LAG_MILLIS. */
  private final NavigableMap<Long, Start> startByCheckpoint = new TreeMap<>();

  /** The start of the current interval over which the pace is compared. */
  private @Nullable Start reference;

  private Metadata metadata = Metadata.getDefaultInstance();

  IndexFreshness(LongSupplier monotonicNanos, LongSupplier wallClockMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallClockMillis = wallClockMillis;
  }

  synchronized void onMetadata(Metadata newMetadata) {
    metadata = newMetadata;
    startByCheckpoint.tailMap(getCheckpoint(), false).clear();
    startByCheckpoint.computeIfAbsent(getCheckpoint(), _ -> createStart());
    startByCheckpoint
        .headMap(getCheckpoint())
        .values()
        .removeIf(start -> computeAgeMillis(start) > MAX_LAG_MILLIS);
  }

  /**
   * After a restart or a pause, old metadata arrives first. This node's clock shows that, but can
   * be wrong, so the pace of the arrivals overrules it.
   */
  private Start createStart() {
    long calendarMillis = metadata.getCheckpointTimeMillis();
    long nowMillis = getMonotonicMillis();
    long delayMillis = Math.abs(wallClockMillis.getAsLong() - calendarMillis);
    if (reference == null) {
      reference = new Start(calendarMillis, nowMillis, delayMillis);
      return reference;
    }
    long intervalMillis = calendarMillis - reference.calendarMillis();
    long lateMillis = nowMillis - reference.arrivalMillis() - intervalMillis;
    boolean endsInterval = intervalMillis < 0 || intervalMillis >= PACE_INTERVAL_MILLIS;
    Start start =
        new Start(
            calendarMillis,
            nowMillis,
            endsInterval && Math.abs(lateMillis) <= PACE_TOLERANCE_MILLIS
                ? 0
                : Math.clamp(reference.delayMillis() + lateMillis, 0, delayMillis));
    reference = endsInterval ? start : reference;
    return start;
  }

  private long getMonotonicMillis() {
    return NANOSECONDS.toMillis(monotonicNanos.getAsLong());
  }

  /** Returns the checkpoint of the changes that are committed now. */
  synchronized long getCheckpoint() {
    return metadata.getCheckpoint();
  }

  /** Refuses an index that has yet to learn of a restore, or that the history was turned on. */
  synchronized void requireSameHistory(IndexPosition position) {
    Cursor cursor = position.cursor();
    // An export can read from a node whose metadata is newer.
    long checkpoint = Math.min(cursor.getCheckpoint(), Lineage.getClosedCheckpoint(metadata));
    if (!Lineage.containsCursor(metadata, cursor.toBuilder().setCheckpoint(checkpoint).build())
        || cursor.getCheckpoint() < metadata.getHistory().getRestartCheckpoint()) {
      throw new SearchException(
          Reason.PENDING,
          "The index has not loaded this cluster's running instances yet. Retry later",
          null);
    }
  }

  /** Also refuses an index that may lack a change which is older than MAX_LAG_MILLIS. */
  synchronized void requireCurrentIndex(IndexPosition position) {
    requireSameHistory(position);
    if (!position.hasSearchIndexes()) {
      throw new SearchException(
          Reason.PENDING,
          "The index has the changes until %s, but lacks its search indexes. It creates them once it has caught up, and its disk has half of its size free. Retry later"
              .formatted(Instant.ofEpochMilli(position.completeMillis())),
          null);
    }
    if (!isCurrent(position.cursor(), position.completeMillis())) {
      throw new SearchException(
          Reason.UNAVAILABLE,
          "The index is behind: it has the changes only until %s. Retry later"
              .formatted(Instant.ofEpochMilli(position.completeMillis())),
          null);
    }
  }

  /** Returns whether an index at this position has every change older than MAX_LAG_MILLIS. */
  synchronized boolean isCurrent(Cursor cursor, long completeMillis) {
    Map.Entry<Long, Start> next = startByCheckpoint.floorEntry(cursor.getCheckpoint() + 1);
    return next != null && computeLagMillis(next, completeMillis) <= MAX_LAG_MILLIS;
  }

  private long computeLagMillis(Map.Entry<Long, Start> next, long completeMillis) {
    Start start = next.getValue();
    long ageMillis = computeAgeMillis(start);
    // Without a control leader no checkpoint closes, but the partitions' time advances.
    return next.getKey() == getCheckpoint()
        ? Math.min(ageMillis, Math.abs(start.calendarMillis() + ageMillis - completeMillis))
        : ageMillis;
  }

  private long computeAgeMillis(Start start) {
    return getMonotonicMillis() - start.arrivalMillis() + start.delayMillis();
  }
}
