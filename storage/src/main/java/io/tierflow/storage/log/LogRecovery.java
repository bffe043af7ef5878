package io.tierflow.storage.log;

import io.tierflow.runtime.ConcurrentTask;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.log.LogFormat.RecordView;
import io.tierflow.storage.log.SegmentScanner.Contents;
import io.tierflow.storage.log.SegmentScanner.Ending;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/**
 * Rebuilds the index from the segments. An intact log is any number of sealed segments, one
 * unsealed segment and at most one unused segment. Recovery changes no existing byte.
 */
final class LogRecovery {
  /** Keeps index arithmetic on decoded values from overflowing. */
  private static final long MAX_INDEX = 1L << 62;

  /** The last batch is in one of these: the sealed, the unsealed or the unused segment. */
  private static final int TAIL_SEGMENT_COUNT = 3;

  /** One scan at a time leaves the disk idle while it checks what it has read. */
  private static final int CONCURRENT_SCAN_COUNT = 4;

  private final SegmentFiles files;
  private final Executor scanPool;
  private final Queue<ConcurrentTask<Contents>> scans = new ArrayDeque<>();
  private final List<Segment> segments = new ArrayList<>();
  private final Map<Integer, GroupReplay> groups = new TreeMap<>();
  private long firstRequiredSequence = 1;
  private int scannedCount;

  private LogRecovery(SegmentFiles files, Executor scanPool) {
    this.files = files;
    this.scanPool = scanPool;
  }

  static RecoveredLog recoverLog(SegmentFiles files, Executor scanPool) {
    LogRecovery recovery = new LogRecovery(files, scanPool);
    try {
      recovery.openSegments();
      return recovery.replaySegments();
    } catch (RuntimeException e) {
      recovery.scans.forEach(scan -> scan.discardResult(_ -> {}));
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

  private RecoveredLog replaySegments() {
    int tailIndex = 0;
    while (replaySegment(tailIndex)) {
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
    if (unused != null && takeContents().ending() != Ending.UNUSED) {
      throw createCorruptTailException(tail);
    }
    if (segments.getFirst().getSequence() > firstRequiredSequence) {
      throw createMissingSegmentException(segments.getFirst().getSequence() - 1);
    }
    LogIndex index = new LogIndex();
    segments.subList(0, tailIndex + 1).forEach(index::addSegment);
    groups.forEach((groupId, replay) -> index.addGroup(groupId, replay.buildGroup()));
    return new RecoveredLog(files, index, unused);
  }

  /** Returns whether the segment is sealed. */
  private boolean replaySegment(int segmentIndex) {
    Segment segment = segments.get(segmentIndex);
    Contents contents = takeContents();
    for (int index = 0; index < contents.records().size(); index++) {
      RecordView record = contents.records().get(index);
      segment.savedBytes += record.sizeBytes() - record.storedBytes();
      applyRecord(record, contents.positions().getLong(index));
    }
    segment.endOffset = contents.endOffset();
    if (contents.ending() == Ending.CORRUPT) {
      throw createCorruptTailException(segment);
    }
    return contents.ending() == Ending.SEALED;
  }

  /** Returns the contents of the next segment, while the scans of those after it run. */
  private Contents takeContents() {
    while (scans.size() < CONCURRENT_SCAN_COUNT && scannedCount < segments.size()) {
      SegmentScanner scanner = new SegmentScanner(segments.get(scannedCount++));
      scans.add(ConcurrentTask.startTask(scanner::scanRecords, scanPool));
    }
    return scans.remove().getResult();
  }

  private void applyRecord(RecordView record, long position) {
    if (record.index() < 0 || record.index() > MAX_INDEX) {
      throw new DamagedDiskException("A log record has the invalid index " + record.index());
    }
    switch (record.type()) {
      case DICTIONARY -> {}
      case DELETE -> groups.remove(record.groupId());
      case FIRST_SEGMENT -> firstRequiredSequence = Math.max(firstRequiredSequence, record.index());
      default ->
          groups.computeIfAbsent(record.groupId(), GroupReplay::new).applyRecord(record, position);
    }
  }

  private static DamagedDiskException createCorruptTailException(Segment tail) {
    return new DamagedDiskException(
        "Log segment %s is corrupt at offset %d, before synced data"
            .formatted(SegmentFiles.formatName(tail.getSequence()), tail.endOffset));
  }

  private static DamagedDiskException createMissingSegmentException(long sequence) {
    return new DamagedDiskException(
        "Log segment " + SegmentFiles.formatName(sequence) + " is missing");
  }
}
