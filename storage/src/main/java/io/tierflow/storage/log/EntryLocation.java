package io.tierflow.storage.log;

import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.storage.DamagedDiskException;
import java.nio.ByteBuffer;

/** The record of one entry, and a reference to its segment that {@link #readEntry} releases. */
record EntryLocation(int groupId, long index, Segment segment, long position, int sizeBytes) {
  /** Blocks. Call exactly once. */
  LogEntry readEntry() {
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
    segment.file.read(Segment.toOffset(position), buffer);
    segment.readerCount.decrementAndGet();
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
