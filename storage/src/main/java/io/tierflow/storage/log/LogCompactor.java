package io.tierflow.storage.log;

import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Deletes the oldest segment while the log exceeds its retention. Confined to the writer, where it
 * takes one step per task, so that commits continue in between.
 */
final class LogCompactor {
  private static final int MOVE_BYTES = 1 << 20;

  /** Called on the writer. */
  interface Listener {
    void onFlushRequired(int groupId);

    void onBaseIndexAdvanced(int groupId, long baseIndex);
  }

  private final LogIndex index;
  private final BatchWriter batchWriter;
  private final SegmentPool pool;
  private final LogExecutors executors;
  private final LogRetention retention;
  private final Listener listener;
  private boolean stepPending;
  private long damagedSequence;

  /**
   * How much compaction may still write. Only the groups' own writes replenish it, so compaction
   * ends on an idle node even if its own records fill segments.
   */
  private long stepBudgetBytes;

  /** The last segment at the latest flush request. Requests repeat once per segment. */
  private long flushRequestSequence;

  LogCompactor(
      LogIndex index,
      BatchWriter batchWriter,
      SegmentPool pool,
      LogExecutors executors,
      LogRetention retention,
      Listener listener) {
    this.index = index;
    this.batchWriter = batchWriter;
    this.pool = pool;
    this.executors = executors;
    this.retention = retention;
    this.listener = listener;
  }

  /** Call when the log has a new segment, or when a group may have released entries. */
  void requestCompaction() {
    stepBudgetBytes = retention.getUsualBytes();
    requestStep();
  }

  /** Deletes the segments up to {@code sequence}, once the groups have flushed their entries. */
  void discardSegments(long sequence) {
    damagedSequence = Math.max(damagedSequence, sequence);
    batchWriter.sealSegment(sequence);
    requestFlushesAndCompaction();
  }

  /** Also repeats the flush requests, which otherwise wait for the next segment. */
  void requestFlushesAndCompaction() {
    flushRequestSequence = 0;
    requestCompaction();
  }

  private void requestStep() {
    if (!stepPending) {
      stepPending = true;
      executors.writer().execute(this::runStep);
    }
  }

  private void runStep() {
    stepPending = false;
    long limitBytes = retention.computeLimitBytes();
    List<Segment> excess = findExcessSegments(limitBytes);
    if (excess.isEmpty() || stepBudgetBytes <= 0) {
      return;
    }
    Segment oldest = excess.getFirst();
    Map<Integer, Long> baseIndexes = new TreeMap<>();
    for (Map.Entry<Integer, DurableGroup> entry : index.getGroups().entrySet()) {
      DurableGroup group = entry.getValue();
      long baseIndex =
          group
              .findIndexesUpToSegment(oldest.getSequence())
              .max()
              .orElse(group.state.getBaseIndex());
      if (baseIndex > group.state.getFlushedIndex()) {
        releaseSegments(excess, entry.getKey(), Math.min(limitBytes, retention.getUsualBytes()));
        return;
      }
      baseIndexes.put(entry.getKey(), baseIndex);
    }
    deleteSegment(oldest, baseIndexes);
  }

  /** Returns the oldest segments, without which the log would be within {@code limitBytes}. */
  private List<Segment> findExcessSegments(long limitBytes) {
    List<Segment> segments = index.getSegments();
    long remainingBytes = sumPlainBytes(segments);
    int excessCount = 0;
    while (excessCount < segments.size() - 1
        && (remainingBytes > limitBytes
            || segments.get(excessCount).getSequence() <= damagedSequence)) {
      remainingBytes -= segments.get(excessCount++).getPlainBytes();
    }
    return segments.subList(0, excessCount);
  }

  private static long sumPlainBytes(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::getPlainBytes).sum();
  }

  /**
   * Asks the groups with unflushed entries in {@code excess} to flush. They have half a retention
   * period for that. Then their entries are moved, provided that it reclaims more than it writes.
   */
  private void releaseSegments(List<Segment> excess, int blockingGroupId, long retentionBytes) {
    boolean requestDue = flushRequestSequence != index.getLastSegment().getSequence();
    flushRequestSequence = index.getLastSegment().getSequence();
    long unflushedBytes = 0;
    for (Map.Entry<Integer, DurableGroup> entry : index.getGroups().entrySet()) {
      DurableGroup group = entry.getValue();
      long groupBytes =
          group
              .findUnflushedIndexesUpToSegment(excess.getLast().getSequence())
              .map(group::getSizeBytes)
              .sum();
      if (groupBytes > 0 && requestDue) {
        listener.onFlushRequired(entry.getKey());
      }
      unflushedBytes += groupBytes;
    }
    if (excess.getFirst().getSequence() > damagedSequence
        && sumPlainBytes(excess) > Math.max(retentionBytes / 2, 2 * unflushedBytes)) {
      readBlockingEntries(blockingGroupId, excess.getFirst());
    }
  }

  private void deleteSegment(Segment oldest, Map<Integer, Long> baseIndexes) {
    List<LogRecord> records = new ArrayList<>();
    index
        .getGroups()
        .forEach((groupId, group) -> {
          long baseIndex = baseIndexes.getOrDefault(groupId, 0L);
          records.add(
              LogRecord.ofPosition(
                  RecordType.BASE, groupId, baseIndex, group.state.getTerm(baseIndex)));
          HardState hardState = group.state.hardState;
          if (hardState != null) {
            records.add(LogRecord.ofHardState(groupId, hardState));
          }
        });
    records.add(LogRecord.ofPosition(RecordType.FIRST_SEGMENT, 0, oldest.getSequence() + 1, 0));
    writeRecords(records);
    baseIndexes.forEach(listener::onBaseIndexAdvanced);
    pool.addObsoleteSegment(oldest);
    pool.startTask();
    requestStep();
  }

  private void readBlockingEntries(int groupId, Segment oldest) {
    DurableGroup group = Objects.requireNonNull(index.getGroups().get(groupId));
    List<EntryLocation> locations =
        index.acquireLocations(
            groupId, group.findUnflushedIndexesUpToSegment(oldest.getSequence()), MOVE_BYTES);
    stepPending = true;
    executors
        .backgroundPool()
        .execute(() -> {
          EntryLocation.ReadResult result = EntryLocation.readEntries(locations);
          executors
              .writer()
              .execute(() -> {
                if (result.damage() == null) {
                  writeMovedEntries(locations, result.entries());
                } else {
                  stepPending = false;
                  discardSegments(oldest.getSequence());
                }
              });
        });
  }

  private void writeMovedEntries(List<EntryLocation> locations, List<LogEntry> entries) {
    List<LogRecord> records = new ArrayList<>();
    for (int i = 0; i < locations.size(); i++) {
      EntryLocation location = locations.get(i);
      DurableGroup group = index.getGroups().get(location.groupId());
      // The entry may have been replaced or removed during the read.
      if (group != null
          && group.containsEntry(location.index())
          && group.getPosition(location.index()) == location.position()) {
        records.add(LogRecord.ofEntry(RecordType.MOVED_ENTRY, location.groupId(), entries.get(i)));
      }
    }
    writeRecords(records);
    runStep();
  }

  private void writeRecords(List<LogRecord> records) {
    stepBudgetBytes -=
        index
            .getLastSegment()
            .getBatchBytes(records.stream().mapToInt(LogRecord::getSizeBytes).sum());
    batchWriter.writeRecords(records);
  }
}
