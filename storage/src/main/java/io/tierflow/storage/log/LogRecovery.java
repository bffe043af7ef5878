package io.tierflow.storage.log;

import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.log.LogFormat.RecordView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the index from the segments. An intact log is any number of sealed segments, one
 * unsealed segment and at most one unused segment. Recovery changes no existing byte.
 */
final class LogRecovery {
  /** Keeps index arithmetic on decoded values from overflowing. */
  private static final long MAX_INDEX = 1L << 62;

  /** The last batch is in one of these: the sealed, the unsealed or the unused segment. */
  static final int TAIL_SEGMENT_COUNT = 3;

  record Result(LogIndex index, @Nullable Segment unusedSegment) {}

  private final SegmentFiles files;
  private final List<Segment> segments = new ArrayList<>();
  private final Map<Integer, GroupReplay> groups = new TreeMap<>();
  private long firstRequiredSequence = 1;

  private LogRecovery(SegmentFiles files) {
    this.files = files;
  }

  static Result recoverLog(SegmentFiles files) {
    LogRecovery recovery = new LogRecovery(files);
    try {
      recovery.openSegments();
      return recovery.replaySegments();
    } catch (RuntimeException e) {
      recovery.segments.forEach(segment -> segment.file.close());
      throw e;
    }
  }

  private void openSegments() {
    // A killed process leaves names and data that are visible but not yet durable.
    files.files().syncDirectory();
    for (long sequence : SegmentFiles.listSequences(files.files())) {
      if (!segments.isEmpty() && sequence != segments.getLast().getSequence() + 1) {
        throw createMissingSegmentException(segments.getLast().getSequence() + 1);
      }
      segments.add(files.openSegment(sequence));
    }
    if (segments.isEmpty()) {
      segments.add(files.createSegment(1));
    }
    for (Segment segment :
        segments.subList(Math.max(0, segments.size() - TAIL_SEGMENT_COUNT), segments.size())) {
      segment.file.sync();
      // A process that was killed after a failed fsync leaves cached pages that no fsync writes.
      segment.file.evictCachedPages();
    }
  }

  private Result replaySegments() {
    int tailIndex = 0;
    while (new SegmentScanner(segments.get(tailIndex)).scanRecords(this::applyRecord)) {
      if (++tailIndex == segments.size()) {
        throw createMissingSegmentException(segments.getLast().getSequence() + 1);
      }
    }
    Segment tail = segments.get(tailIndex);
    if (segments.size() > tailIndex + 2) {
      throw new DamagedDiskException(
          "Log segment %s is corrupt at offset %d, before later segments"
              .formatted(SegmentFiles.formatName(tail.getSequence()), tail.endOffset));
    }
    if (tail.toPosition(tail.endOffset) < SyncMark.readPosition(files.files())) {
      throw new DamagedDiskException(
          "Log segment %s is corrupt at offset %d, within synced data"
              .formatted(SegmentFiles.formatName(tail.getSequence()), tail.endOffset));
    }
    Segment unused = segments.size() > tailIndex + 1 ? segments.getLast() : null;
    if (unused != null) {
      new SegmentScanner(unused).requireNoBatchFrom(unused.endOffset, tail);
    }
    if (segments.getFirst().getSequence() > firstRequiredSequence) {
      throw createMissingSegmentException(segments.getFirst().getSequence() - 1);
    }
    LogIndex index = new LogIndex();
    segments.subList(0, tailIndex + 1).forEach(index::addSegment);
    groups.forEach((groupId, replay) -> index.addGroup(groupId, replay.buildGroup()));
    return new Result(index, unused);
  }

  private void applyRecord(RecordView record, long position) {
    if (record.index() < 0 || record.index() > MAX_INDEX) {
      throw new DamagedDiskException("A log record has the invalid index " + record.index());
    }
    switch (record.type()) {
      case DELETE -> groups.remove(record.groupId());
      case FIRST_SEGMENT -> firstRequiredSequence = Math.max(firstRequiredSequence, record.index());
      default ->
          groups.computeIfAbsent(record.groupId(), GroupReplay::new).applyRecord(record, position);
    }
  }

  private static DamagedDiskException createMissingSegmentException(long sequence) {
    return new DamagedDiskException(
        "Log segment " + SegmentFiles.formatName(sequence) + " is missing");
  }
}
