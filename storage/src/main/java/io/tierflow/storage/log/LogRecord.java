package io.tierflow.storage.log;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;

/** One operation on the log. Fields that a type does not use are 0 or empty. */
record LogRecord(RecordType type, int groupId, long index, long term, MessageLite payload) {
  static LogRecord ofEntry(RecordType type, int groupId, LogEntry entry) {
    return new LogRecord(type, groupId, entry.getIndex(), entry.getTerm(), entry);
  }

  static LogRecord ofHardState(int groupId, HardState hardState) {
    return new LogRecord(RecordType.HARD_STATE, groupId, 0, 0, hardState);
  }

  static LogRecord ofPosition(RecordType type, int groupId, long index, long term) {
    return new LogRecord(type, groupId, index, term, Empty.getDefaultInstance());
  }

  /** Returns the size on disk, before any compression. */
  int getSizeBytes() {
    return type == RecordType.FLUSHED_INDEX
        ? 0
        : LogFormat.RECORD_HEADER_BYTES + payload.getSerializedSize();
  }
}
