package io.tierflow.storage.log;

import com.google.protobuf.BytesValue;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.log.LogFormat.RecordView;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads entries on one thread, and keeps the dictionary that the last one needed. */
final class EntryReader {
  private long dictionaryPosition;
  private MemorySegment dictionary = MemorySegment.NULL;

  /** Blocks. Throws DamagedDiskException unless the entry and its dictionary are intact. */
  LogEntry readEntry(EntryLocation location) {
    Segment segment = location.segment();
    long offset = Segment.toOffset(location.position());
    RecordView record = readRecord(segment, offset, location.sizeBytes());
    if (record != null
        && record.groupId() == location.groupId()
        && record.index() == location.index()) {
      if (record.dictionaryOffset() == 0) {
        return record.parsePayload(LogEntry.parser());
      }
      if (loadDictionary(segment, record.dictionaryOffset())) {
        return record.decompressPayload(dictionary).parsePayload(LogEntry.parser());
      }
    }
    throw new DamagedDiskException(
        "Entry %d of group %d at offset %d of log segment %s is corrupt"
            .formatted(
                location.index(),
                location.groupId(),
                offset,
                SegmentFiles.formatName(segment.getSequence())));
  }

  /** Returns false if the dictionary at {@code offset} is corrupt. */
  private boolean loadDictionary(Segment segment, long offset) {
    long position = segment.toPosition(offset);
    if (position != dictionaryPosition) {
      RecordView record = readRecord(segment, offset, EntryCompressor.MAX_DICTIONARY_RECORD_BYTES);
      if (record == null || record.type() != RecordType.DICTIONARY || record.index() != position) {
        return false;
      }
      dictionary =
          MemorySegment.ofArray(record.parsePayload(BytesValue.parser()).getValue().toByteArray());
      dictionaryPosition = position;
    }
    return true;
  }

  private static @Nullable RecordView readRecord(Segment segment, long offset, int maxBytes) {
    ByteBuffer buffer = ByteBuffer.allocate(maxBytes);
    segment.file.read(offset, buffer);
    return LogFormat.verifyRecord(buffer.flip());
  }
}
