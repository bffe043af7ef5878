package io.tierflow.control.history;

import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.schema.EventConsumerRecord;
import io.tierflow.protocol.schema.EventSegment;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides up to which checkpoint the partitions delete their events. It deletes whole segments,
 * because each deletion visits every slot. The sizes are estimates: they lack what was written
 * between the last report and a failover.
 */
public final class EventRetention {
  /** A segment is closed at this fraction of either limit. */
  private static final int SEGMENTS_PER_LIMIT = 6;

  private static final int MAX_SEGMENT_COUNT = 24;

  /** A larger step between two checkpoints is a downtime or a clock error, and ages no event. */
  private static final long MAX_COUNTED_STEP_MILLIS = 60_000;

  private final ClusterState state;
  private final Map<Integer, GroupReport> lastReportByPartition = new HashMap<>();
  private long unrecordedBytes;
  private long lastTimeMillis;

  public EventRetention(ClusterState state) {
    this.state = state;
    this.lastTimeMillis = state.getHeader().getCheckpointTimeMillis();
  }

  /**
   * Makes the source's history up to {@code cutCheckpoint} the start of this cluster's {@link
   * Lineage}. Every consumer gets a gap, and snapshots of the restored instances. The caller must
   * raise the checkpoint in the same entry.
   */
  public static void recordRestore(
      ClusterState state, long sourceClusterId, long cutCheckpoint, long nowMillis) {
    Metadata.Builder header = state.editHeader();
    header
        .getHistoryBuilder()
        .setRestoreMillis(nowMillis)
        .setRestoredCut(
            Cursor.newBuilder().setClusterId(sourceClusterId).setCheckpoint(cutCheckpoint));
    long checkpoint = Math.max(header.getCheckpoint(), cutCheckpoint);
    header.setCheckpoint(Math.max(checkpoint, Lineage.computeUnusedCheckpoint(header, nowMillis)));
    History.Builder history =
        header.getHistory().toBuilder().setRestoreCheckpoint(header.getCheckpoint());
    state.editHeader().setHistory(restartEvents(state, history));
  }

  /** Records that running instances may lack events up to now. */
  static History.Builder restartEvents(ClusterState state, History.Builder history) {
    long checkpoint = state.getHeader().getCheckpoint();
    return history
        .setDeletedCheckpoint(checkpoint)
        .setRestartCheckpoint(checkpoint)
        .clearSegments();
  }

  /** Requires the partition's newest report. */
  public void addReport(GroupReport report) {
    GroupReport last = lastReportByPartition.put(report.getGroupId(), report);
    if (last != null) {
      unrecordedBytes +=
          report.getEventBytes() - (last.getTerm() == report.getTerm() ? last.getEventBytes() : 0);
    }
  }

  /** Call it in the entry that raises the checkpoint, so that it adds no entry of its own. */
  public void applyLimits() {
    History history = state.getHeader().getHistory();
    HistorySettings settings = history.getSettings();
    long nowMillis = state.getHeader().getCheckpointTimeMillis();
    List<EventSegment> segments = new ArrayList<>(history.getSegmentsList());
    long stepMillis = nowMillis - lastTimeMillis;
    long shiftMillis = stepMillis < 0 || stepMillis > MAX_COUNTED_STEP_MILLIS ? stepMillis : 0;
    lastTimeMillis = nowMillis;
    // A time in the future is from a wrong clock, and must not keep its segment.
    segments.replaceAll(segment ->
        segment.toBuilder()
            .setTimeMillis(Math.min(segment.getTimeMillis() + shiftMillis, nowMillis))
            .build());
    boolean isDiskNearlyFull = state.getMembers().stream().anyMatch(Member::getDiskNearlyFull);
    updateOpenSegment(segments, settings, nowMillis, isDiskNearlyFull);
    long maxTimeMillis =
        isDiskNearlyFull ? Long.MAX_VALUE : nowMillis - settings.getEventRetentionMillis();
    long maxCheckpoint =
        history.getConsumersList().stream()
            .mapToLong(EventConsumerRecord::getRetainedCheckpoint)
            .min()
            .orElse(Long.MAX_VALUE);
    long sizeBytes = segments.stream().mapToLong(EventSegment::getSizeBytes).sum();
    long deletedCheckpoint = history.getDeletedCheckpoint();
    while (!segments.isEmpty() && segments.getFirst().getEndCheckpoint() != 0) {
      EventSegment oldest = segments.getFirst();
      if (sizeBytes <= settings.getEventMaxBytes()
          && (oldest.getTimeMillis() > maxTimeMillis
              || oldest.getEndCheckpoint() > maxCheckpoint)) {
        break;
      }
      sizeBytes -= segments.removeFirst().getSizeBytes();
      deletedCheckpoint = Math.max(deletedCheckpoint, oldest.getEndCheckpoint());
    }
    if (segments.size() > MAX_SEGMENT_COUNT) {
      mergeSmallestSegments(segments);
    }
    History.Builder updated =
        history.toBuilder()
            .setDeletedCheckpoint(deletedCheckpoint)
            .clearSegments()
            .addAllSegments(segments);
    paceSnapshots(updated);
    state.editHeader().setHistory(updated);
  }

  /**
   * The partitions write snapshots faster than a database reads them. Those of a large cluster
   * would otherwise exceed the size limit, and cause the next gap for ever. A consumer that has
   * expired opens a new gap when it returns, so none is written for it. One that still awaits
   * snapshots and keeps up waits for no other, which may have stopped for good. The slower one may
   * then expire, and is the only one that awaits the next snapshots.
   */
  static void paceSnapshots(History.Builder history) {
    List<EventConsumerRecord> unexpired =
        history.getConsumersList().stream()
            .filter(consumer -> consumer.getRetainedCheckpoint() >= history.getDeletedCheckpoint())
            .toList();
    history.setPausesSnapshots(
        unexpired.isEmpty()
            || unexpired.stream()
                .anyMatch(consumer ->
                    consumer.getName().equals(history.getSnapshotConsumer())
                        && isBehind(consumer, history)));
    history.setAwaitedSnapshotCheckpoint(
        unexpired.stream()
            .filter(consumer -> !isBehind(consumer, history))
            .mapToLong(EventConsumerRecord::getGapCheckpoint)
            .max()
            .orElse(0));
  }

  private static boolean isBehind(EventConsumerRecord consumer, History.Builder history) {
    long unreadBytes =
        history.getSegmentsList().stream()
            .filter(segment ->
                segment.getEndCheckpoint() == 0
                    || segment.getEndCheckpoint() > consumer.getRetainedCheckpoint())
            .mapToLong(EventSegment::getSizeBytes)
            .sum();
    return unreadBytes > history.getSettings().getEventMaxBytes() / 2;
  }

  /** Only a closed segment can be deleted, so none stays open while a disk is nearly full. */
  private void updateOpenSegment(
      List<EventSegment> segments,
      HistorySettings settings,
      long nowMillis,
      boolean isDiskNearlyFull) {
    boolean hasOpenSegment = !segments.isEmpty() && segments.getLast().getEndCheckpoint() == 0;
    if (!hasOpenSegment && unrecordedBytes == 0) {
      return;
    }
    EventSegment.Builder open =
        hasOpenSegment
            ? segments.removeLast().toBuilder()
            : EventSegment.newBuilder().setTimeMillis(nowMillis);
    open.setSizeBytes(open.getSizeBytes() + unrecordedBytes);
    unrecordedBytes = 0;
    if (isDiskNearlyFull
        || open.getSizeBytes() >= settings.getEventMaxBytes() / SEGMENTS_PER_LIMIT
        || nowMillis - open.getTimeMillis()
            >= settings.getEventRetentionMillis() / SEGMENTS_PER_LIMIT) {
      open.setEndCheckpoint(state.getHeader().getCheckpoint() - 1).setTimeMillis(nowMillis);
    }
    segments.add(open.build());
  }

  /** Merges two adjacent segments other than the last. */
  private static void mergeSmallestSegments(List<EventSegment> segments) {
    int bestIndex = 0;
    for (int index = 1; index + 2 < segments.size(); index++) {
      bestIndex =
          getPairBytes(segments, index) < getPairBytes(segments, bestIndex) ? index : bestIndex;
    }
    long sizeBytes = getPairBytes(segments, bestIndex);
    segments.remove(bestIndex);
    segments.set(bestIndex, segments.get(bestIndex).toBuilder().setSizeBytes(sizeBytes).build());
  }

  private static long getPairBytes(List<EventSegment> segments, int index) {
    return segments.get(index).getSizeBytes() + segments.get(index + 1).getSizeBytes();
  }
}
