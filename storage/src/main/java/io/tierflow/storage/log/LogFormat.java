package io.tierflow.storage.log;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.storage.disk.DamagedDiskException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of segment headers, batch headers and records, as docs/storage-format.md describes
 * them. Each starts with a CRC32C of its remaining bytes.
 */
final class LogFormat {
  static final int SEGMENT_HEADER_BYTES = 32;
  static final int BATCH_HEADER_BYTES = 37;
  static final int RECORD_HEADER_BYTES = 30;
  static final int MAX_RECORD_BYTES = RECORD_HEADER_BYTES + Limits.MAX_ENVELOPE_BYTES;

  private static final int FORMAT_VERSION = 1;
  private static final int CHECKSUM_BYTES = 4;
  private static final RecordType[] RECORD_TYPES = RecordType.values();

  private LogFormat() {}

  /** {@code allocatedBytes} is the file's size at its creation. It never shrinks. */
  record SegmentHeader(long diskId, long sequence, int allocatedBytes, int blockBytes) {}

  /** {@code sealed} marks the last batch of a segment whose successor exists. */
  record BatchHeader(int bodyBytes, int bodyChecksum, boolean sealed) {}

  /** A decoded record, whose payload is a view of the buffer that it was read from. */
  record RecordView(
      RecordType type,
      boolean configuration,
      int groupId,
      long index,
      long term,
      int sizeBytes,
      ByteBuffer payload) {
    private static final ByteBuffer NO_PAYLOAD = ByteBuffer.allocate(0);

    /** Returns a copy that outlasts the buffer. It has the payload only if a recovery parses it. */
    RecordView copyForRecovery() {
      ByteBuffer copy =
          configuration || type == RecordType.HARD_STATE
              ? ByteBuffer.allocate(payload.remaining()).put(payload.duplicate()).flip()
              : NO_PAYLOAD;
      return new RecordView(type, configuration, groupId, index, term, sizeBytes, copy);
    }

    <T> T parsePayload(Parser<T> parser) {
      try {
        return parser.parseFrom(payload);
      } catch (InvalidProtocolBufferException e) {
        throw new DamagedDiskException("A log record of group " + groupId + " is malformed", e);
      }
    }
  }

  static boolean isValidBlockSize(int blockBytes) {
    return blockBytes >= 64 && Integer.bitCount(blockBytes) == 1;
  }

  static ByteBuffer encodeSegmentHeader(SegmentHeader header) {
    ByteBuffer buffer = ByteBuffer.allocate(SEGMENT_HEADER_BYTES).position(CHECKSUM_BYTES);
    buffer.putInt(FORMAT_VERSION).putLong(header.diskId()).putLong(header.sequence());
    buffer.putInt(header.allocatedBytes()).putInt(header.blockBytes());
    return storeChecksum(buffer.flip());
  }

  /** Returns null if {@code buffer} is not exactly one valid header. */
  static @Nullable SegmentHeader decodeSegmentHeader(ByteBuffer buffer) {
    if (buffer.remaining() != SEGMENT_HEADER_BYTES || !hasValidChecksum(buffer)) {
      return null;
    }
    int version = buffer.position(CHECKSUM_BYTES).getInt();
    if (version != FORMAT_VERSION) {
      throw new UnknownFormatException("a write-ahead log of version " + version);
    }
    SegmentHeader header =
        new SegmentHeader(buffer.getLong(), buffer.getLong(), buffer.getInt(), buffer.getInt());
    return isValidBlockSize(header.blockBytes()) ? header : null;
  }

  /**
   * Fills the start of {@code target}. A batch is written only after all earlier ones were synced,
   * so its own {@code offset} is also the last synced offset.
   */
  static void encodeBatchHeader(
      ByteBuffer target, SegmentHeader segment, long offset, BatchHeader header) {
    ByteBuffer buffer = target.slice(0, BATCH_HEADER_BYTES).position(CHECKSUM_BYTES);
    buffer.putLong(segment.diskId()).putLong(segment.sequence()).putLong(offset);
    buffer.putInt(header.bodyBytes()).putInt(header.bodyChecksum());
    storeChecksum(buffer.put((byte) (header.sealed() ? 1 : 0)).flip());
  }

  /**
   * Returns null unless {@code buffer} is a header that was written at this offset of this segment.
   * That excludes the stale batches of a recycled file.
   */
  static @Nullable BatchHeader decodeBatchHeader(
      ByteBuffer buffer, SegmentHeader segment, long offset) {
    if (buffer.remaining() != BATCH_HEADER_BYTES
        || !hasValidChecksum(buffer)
        || buffer.position(CHECKSUM_BYTES).getLong() != segment.diskId()
        || buffer.getLong() != segment.sequence()
        || buffer.getLong() != offset) {
      return null;
    }
    BatchHeader header = new BatchHeader(buffer.getInt(), buffer.getInt(), buffer.get() != 0);
    return header.bodyBytes() >= 0 && header.bodyBytes() <= MAX_RECORD_BYTES ? header : null;
  }

  /** Appends {@code record} to {@code target}. */
  static void encodeRecord(ByteBuffer target, LogRecord record) {
    int sizeBytes = record.getSizeBytes();
    ByteBuffer buffer = target.slice(target.position(), sizeBytes).position(CHECKSUM_BYTES);
    boolean configuration = record.payload() instanceof LogEntry entry && entry.hasConfiguration();
    buffer.putInt(sizeBytes).put(record.type().code).put((byte) (configuration ? 1 : 0));
    buffer.putInt(record.groupId()).putLong(record.index()).putLong(record.term());
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(buffer);
      record.payload().writeTo(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    storeChecksum(buffer.flip());
    target.position(target.position() + sizeBytes);
  }

  /** Consumes one record of {@code source}. The caller has verified a checksum that covers it. */
  static RecordView decodeRecord(ByteBuffer source) {
    int start = source.position();
    int sizeBytes =
        source.remaining() < RECORD_HEADER_BYTES ? 0 : source.getInt(start + CHECKSUM_BYTES);
    if (sizeBytes < RECORD_HEADER_BYTES || sizeBytes > source.remaining()) {
      throw new DamagedDiskException("A log record has the invalid size " + sizeBytes);
    }
    ByteBuffer payload = source.slice(start + RECORD_HEADER_BYTES, sizeBytes - RECORD_HEADER_BYTES);
    source.position(start + CHECKSUM_BYTES + Integer.BYTES);
    RecordView record =
        new RecordView(
            decodeType(source.get()),
            source.get() != 0,
            source.getInt(),
            source.getLong(),
            source.getLong(),
            sizeBytes,
            payload);
    source.position(start + sizeBytes);
    return record;
  }

  private static RecordType decodeType(byte code) {
    for (RecordType type : RECORD_TYPES) {
      if (type.code == code && type != RecordType.FLUSHED_INDEX) {
        return type;
      }
    }
    throw new UnknownFormatException("a log record of type " + code);
  }

  /** Returns the CRC32C from {@code start} to the limit. */
  static int computeChecksum(ByteBuffer buffer, int start) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(start, buffer.limit() - start));
    return (int) checksum.getValue();
  }

  static boolean hasValidChecksum(ByteBuffer buffer) {
    return buffer.getInt(0) == computeChecksum(buffer, CHECKSUM_BYTES);
  }

  private static ByteBuffer storeChecksum(ByteBuffer buffer) {
    return buffer.putInt(0, computeChecksum(buffer, CHECKSUM_BYTES));
  }
}
