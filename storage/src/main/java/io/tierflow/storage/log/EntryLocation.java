package io.tierflow.storage.log;

import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.storage.disk.DamagedDiskException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The record of one entry, and a reference to its segment that {@link #readEntries} releases. */
record EntryLocation(int groupId, long index, Segment segment, long position, int sizeBytes) {
  /** {@code entries} ends before the first location that has {@code damage}. */
  record ReadResult(List<LogEntry> entries, @Nullable DamagedDiskException damage) {}

  /** Blocks, and releases all of {@code locations}. */
  static ReadResult readEntries(List<EntryLocation> locations) {
    List<LogEntry> entries = new ArrayList<>(locations.size());
    try {
      locations.forEach(location -> entries.add(location.readEntry()));
      return new ReadResult(entries, null);
    } catch (DamagedDiskException e) {
      locations
          .subList(entries.size() + 1, locations.size())
          .forEach(unread -> unread.segment.readerCount.decrementAndGet());
      return new ReadResult(entries, e);
    }
  }

  private LogEntry readEntry() {
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
    try {
      segment.file.read(Segment.toOffset(position), buffer);
    } finally {
      segment.readerCount.decrementAndGet();
    }
    if (!buffer.hasRemaining() && LogFormat.hasValidChecksum(buffer.flip())) {
      LogFormat.RecordView record = LogFormat.decodeRecord(buffer);
      if (record.groupId() == groupId && record.index() == index) {
        return record.parsePayload(LogEntry.parser());
      }
    }
    throw new DamagedDiskException(
        "Entry %d of group %d at offset %d of log segment %s is corrupt"
            .formatted(
                index,
                groupId,
                Segment.toOffset(position),
                SegmentFiles.formatName(segment.getSequence())));
  }
}
