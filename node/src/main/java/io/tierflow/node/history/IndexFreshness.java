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

/**
 * Decides whether an index may answer for this cluster. An index lacks only events that followed
 * the start of the checkpoint after its cursor, so its lag needs no comparison of two nodes'
 * clocks. See journal/index-freshness.md. Thread-safe.
 */
final class IndexFreshness {
  /** The documented bound is 30 s. The rest covers the delivery of the metadata and the answer. */
  static final long MAX_LAG_MILLIS = 25_000;

  /** When this node learned of a checkpoint, and when the control group had started it. */
  private record Start(long arrivalNanos, long calendarMillis) {}

  private final LongSupplier monotonicNanos;

  /** The newest checkpoint, and all others that are younger than MAX_LAG_MILLIS. */
  private final NavigableMap<Long, Start> startByCheckpoint = new TreeMap<>();

  private Metadata metadata = Metadata.getDefaultInstance();

  IndexFreshness(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  synchronized void onMetadata(Metadata newMetadata) {
    metadata = newMetadata;
    startByCheckpoint.tailMap(getCheckpoint(), false).clear();
    startByCheckpoint.putIfAbsent(
        getCheckpoint(), new Start(monotonicNanos.getAsLong(), metadata.getCheckpointTimeMillis()));
    startByCheckpoint
        .headMap(getCheckpoint())
        .values()
        .removeIf(start -> computeAgeMillis(start) > MAX_LAG_MILLIS);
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
    Map.Entry<Long, Start> next =
        startByCheckpoint.floorEntry(position.cursor().getCheckpoint() + 1);
    if (next == null || computeLagMillis(next, position) > MAX_LAG_MILLIS) {
      throw new SearchException(
          Reason.UNAVAILABLE,
          "The index is behind: it has the changes only until %s. Retry later"
              .formatted(Instant.ofEpochMilli(position.completeMillis())),
          null);
    }
  }

  private long computeLagMillis(Map.Entry<Long, Start> next, IndexPosition position) {
    Start start = next.getValue();
    long ageMillis = computeAgeMillis(start);
    // Without a control leader no checkpoint closes, but the partitions' time advances.
    return next.getKey() == getCheckpoint()
        ? Math.min(
            ageMillis, Math.abs(start.calendarMillis() + ageMillis - position.completeMillis()))
        : ageMillis;
  }

  /** The calendar reveals metadata that arrived late, as it does after a pause. */
  private long computeAgeMillis(Start start) {
    Start newest = startByCheckpoint.lastEntry().getValue();
    long nowNanos = monotonicNanos.getAsLong();
    return Math.max(
        NANOSECONDS.toMillis(nowNanos - start.arrivalNanos()),
        NANOSECONDS.toMillis(nowNanos - newest.arrivalNanos())
            + newest.calendarMillis()
            - start.calendarMillis());
  }
}
