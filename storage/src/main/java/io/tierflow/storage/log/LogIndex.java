package io.tierflow.storage.log;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The durable contents of the log. Only the writer changes it, and only the writer may call the
 * methods that are not synchronized. The monitor is never held during I/O.
 */
final class LogIndex {
  private final TreeMap<Integer, DurableGroup> groups = new TreeMap<>();

  /** Consecutive segments. The last one receives the writes. */
  private final TreeMap<Long, Segment> segments = new TreeMap<>();

  SortedMap<Integer, DurableGroup> getGroups() {
    return Collections.unmodifiableSortedMap(groups);
  }

  List<Segment> getSegments() {
    return List.copyOf(segments.values());
  }

  Segment getLastSegment() {
    return Objects.requireNonNull(segments.lastEntry()).getValue();
  }

  synchronized void addGroup(int groupId, DurableGroup group) {
    groups.put(groupId, group);
  }

  synchronized void addSegment(Segment segment) {
    segments.put(segment.getSequence(), segment);
  }

  /** Applies a synced batch whose records are at {@code positions}. */
  synchronized void applyRecords(List<LogRecord> records, long[] positions) {
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      switch (record.type()) {
        case DELETE -> groups.remove(record.groupId());
        case FIRST_SEGMENT -> segments.headMap(record.index()).clear();
        default ->
            groups
                .computeIfAbsent(record.groupId(), _ -> new DurableGroup())
                .applyRecord(record, positions[index]);
      }
    }
  }

  /** A segment, and how much of it is written. */
  record SegmentExtent(long sequence, long endOffset) {}

  synchronized List<SegmentExtent> listExtents() {
    return segments.values().stream()
        .map(segment -> new SegmentExtent(segment.getSequence(), segment.endOffset))
        .toList();
  }

  /** Returns null if the segment was deleted. The caller decrements its reader count. */
  synchronized @Nullable Segment acquireSegment(long sequence) {
    Segment segment = segments.get(sequence);
    if (segment != null) {
      segment.readerCount.incrementAndGet();
    }
    return segment;
  }

  synchronized GroupState copyGroupState(int groupId) {
    DurableGroup group = groups.get(groupId);
    return group == null ? new GroupState() : group.state.createCopy();
  }

  /**
   * Returns the locations of {@code indexes}, up to the first absent one or until they total {@code
   * maxBytes}. Each keeps its segment from being recycled until it has been read.
   */
  synchronized List<EntryLocation> acquireLocations(int groupId, LongStream indexes, int maxBytes) {
    List<EntryLocation> locations = new ArrayList<>();
    DurableGroup group = groups.get(groupId);
    long totalBytes = 0;
    for (PrimitiveIterator.OfLong iterator = indexes.iterator(); iterator.hasNext(); ) {
      long index = iterator.nextLong();
      if (group == null || !group.containsEntry(index)) {
        break;
      }
      long position = group.getPosition(index);
      Segment segment = Objects.requireNonNull(segments.get(Segment.toSequence(position)));
      segment.readerCount.incrementAndGet();
      locations.add(
          new EntryLocation(groupId, index, segment, position, group.getSizeBytes(index)));
      totalBytes += group.getSizeBytes(index);
      if (totalBytes >= maxBytes) {
        break;
      }
    }
    return locations;
  }
}
