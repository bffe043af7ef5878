package io.tierflow.storage.log;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.disk.Lz4;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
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

  /** A compressed payload starts with its dictionary's offset and the record's plain size. */
  static final int COMPRESSION_HEADER_BYTES = 8;

  /** Is added to the type of a record with a compressed payload. */
  private static final int COMPRESSED_FLAG = 0x80;

  private static final int SIZE_OFFSET = 4;
  private static final int TYPE_OFFSET = 8;
  private static final int FORMAT_VERSION = 1;
  private static final int CHECKSUM_BYTES = 4;
  private static final RecordType[] RECORD_TYPES = RecordType.values();

  private LogFormat() {}

  /** {@code allocatedBytes} is the file's size at its creation. It never shrinks. */
  record SegmentHeader(long diskId, long sequence, int allocatedBytes, int blockBytes) {}

  /** {@code sealed} marks the last batch of a segment whose successor exists. */
  record BatchHeader(int bodyBytes, int bodyChecksum, boolean sealed) {}

  /**
   * A decoded record, whose payload is a view of the buffer that it was read from.
   *
   * @param sizeBytes its size before any compression
   * @param storedBytes its size in the segment
   * @param dictionaryOffset 0 unless {@code payload} has LZ4 sequences
   */
  record RecordView(
      RecordType type,
      boolean configuration,
      int groupId,
      long index,
      long term,
      int sizeBytes,
      int storedBytes,
      long dictionaryOffset,
      ByteBuffer payload) {
    private static final ByteBuffer NO_PAYLOAD = ByteBuffer.allocate(0);

    /** Returns a copy that outlasts the buffer. It has the payload only if a recovery parses it. */
    RecordView copyForRecovery() {
      return withPayload(
          configuration || type == RecordType.HARD_STATE
              ? ByteBuffer.allocate(payload.remaining()).put(payload.duplicate()).flip()
              : NO_PAYLOAD);
    }

    RecordView decompressPayload(MemorySegment dictionary) {
      ByteBuffer plain = ByteBuffer.allocate(sizeBytes - RECORD_HEADER_BYTES);
      if (!Lz4.decompressBytes(
          MemorySegment.ofBuffer(payload), MemorySegment.ofBuffer(plain), dictionary)) {
        throw new DamagedDiskException("A log record of group " + groupId + " is malformed");
      }
      return withPayload(plain);
    }

    private RecordView withPayload(ByteBuffer plain) {
      return new RecordView(
          type, configuration, groupId, index, term, sizeBytes, storedBytes, 0, plain);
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

  /**
   * Replaces the payload of the record at the position of {@code target} by the shorter {@code
   * sequences}, and advances to its new end.
   */
  static void replacePayload(ByteBuffer target, long dictionaryOffset, ByteBuffer sequences) {
    int storedBytes = RECORD_HEADER_BYTES + COMPRESSION_HEADER_BYTES + sequences.remaining();
    ByteBuffer buffer = target.slice(target.position(), storedBytes).position(RECORD_HEADER_BYTES);
    buffer.putInt((int) dictionaryOffset).putInt(buffer.getInt(SIZE_OFFSET)).put(sequences);
    buffer.putInt(SIZE_OFFSET, storedBytes);
    buffer.put(TYPE_OFFSET, (byte) (buffer.get(TYPE_OFFSET) | COMPRESSED_FLAG));
    storeChecksum(buffer.flip());
    target.position(target.position() + storedBytes);
  }

  /** Returns the record at the start of {@code buffer}, or null if it is corrupt or incomplete. */
  static @Nullable RecordView verifyRecord(ByteBuffer buffer) {
    int storedBytes = readStoredSize(buffer);
    return storedBytes >= RECORD_HEADER_BYTES
            && storedBytes <= buffer.remaining()
            && hasValidChecksum(buffer.limit(storedBytes))
        ? decodeRecord(buffer)
        : null;
  }

  private static int readStoredSize(ByteBuffer source) {
    return source.remaining() < RECORD_HEADER_BYTES
        ? 0
        : source.getInt(source.position() + SIZE_OFFSET);
  }

  /** Consumes one record of {@code source}. The caller has verified a checksum that covers it. */
  static RecordView decodeRecord(ByteBuffer source) {
    int storedBytes = readStoredSize(source);
    if (storedBytes < RECORD_HEADER_BYTES || storedBytes > source.remaining()) {
      throw new DamagedDiskException("A log record has the invalid size " + storedBytes);
    }
    ByteBuffer record = source.slice(source.position(), storedBytes).position(TYPE_OFFSET);
    source.position(source.position() + storedBytes);
    byte code = record.get();
    RecordType type = decodeType((byte) (code & ~COMPRESSED_FLAG));
    boolean configuration = record.get() != 0;
    int groupId = record.getInt();
    long index = record.getLong();
    long term = record.getLong();
    long dictionaryOffset = 0;
    int sizeBytes = storedBytes;
    if ((code & COMPRESSED_FLAG) != 0) {
      boolean hasHeader = record.remaining() >= COMPRESSION_HEADER_BYTES;
      dictionaryOffset = hasHeader ? Integer.toUnsignedLong(record.getInt()) : 0;
      sizeBytes = hasHeader ? record.getInt() : 0;
    }
    if (sizeBytes < storedBytes || sizeBytes > MAX_RECORD_BYTES) {
      throw new DamagedDiskException("A log record has the invalid plain size " + sizeBytes);
    }
    return new RecordView(
        type,
        configuration,
        groupId,
        index,
        term,
        sizeBytes,
        storedBytes,
        dictionaryOffset,
        record.slice());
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
