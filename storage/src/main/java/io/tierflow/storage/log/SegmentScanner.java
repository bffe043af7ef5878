package io.tierflow.storage.log;

import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.log.LogFormat.BatchHeader;
import io.tierflow.storage.log.LogFormat.RecordView;
import java.nio.ByteBuffer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the batches of one segment. No length field makes it allocate more than the file's size.
 */
final class SegmentScanner {
  private static final int WINDOW_BYTES = 256 << 10;

  private final Segment segment;
  private final long fileBytes;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowOffset;

  SegmentScanner(Segment segment) {
    this.segment = segment;
    this.fileBytes = segment.file.getSize();
  }

  /**
   * Passes each record of the valid batches and its position to {@code consumer}, and sets the
   * segment's end offset. Returns whether the segment is sealed.
   */
  boolean scanRecords(ObjLongConsumer<RecordView> consumer) {
    while (true) {
      long batchOffset = segment.endOffset;
      BatchHeader header = readHeader(batchOffset);
      long bodyOffset = batchOffset + LogFormat.BATCH_HEADER_BYTES;
      if (header == null) {
        break;
      }
      ByteBuffer body = readBytes(bodyOffset, header.bodyBytes());
      if (body.remaining() != header.bodyBytes()
          || LogFormat.computeChecksum(body, 0) != header.bodyChecksum()) {
        break;
      }
      while (body.hasRemaining()) {
        long position = segment.toPosition(bodyOffset + body.position());
        consumer.accept(LogFormat.decodeRecord(body), position);
      }
      segment.endOffset = batchOffset + segment.getBatchBytes(header.bodyBytes());
      if (header.sealed()) {
        return true;
      }
    }
    requireNoBatchFrom(segment.endOffset + segment.header.blockBytes(), segment);
    return false;
  }

  /**
   * A batch header proves that everything before it was synced, so the invalid batch at the end of
   * {@code tail} would be damage and not a torn write.
   */
  void requireNoBatchFrom(long firstOffset, Segment tail) {
    for (long offset = firstOffset; offset < fileBytes; offset += segment.header.blockBytes()) {
      if (readHeader(offset) != null) {
        throw new DamagedDiskException(
            "Log segment %s is corrupt at offset %d, before synced data"
                .formatted(SegmentFiles.formatName(tail.getSequence()), tail.endOffset));
      }
    }
  }

  /** Throws DamagedDiskException unless a recovery would accept all bytes before {@code end}. */
  void verifyBatches(long end) {
    if (fileBytes < segment.header.allocatedBytes()
        || !segment.header.equals(
            LogFormat.decodeSegmentHeader(readBytes(0, LogFormat.SEGMENT_HEADER_BYTES)))) {
      throw createCorruptionException(0);
    }
    for (long offset = segment.header.blockBytes(); offset < end; ) {
      BatchHeader header = readHeader(offset);
      if (header == null
          || LogFormat.computeChecksum(
                  readBytes(offset + LogFormat.BATCH_HEADER_BYTES, header.bodyBytes()), 0)
              != header.bodyChecksum()) {
        throw createCorruptionException(offset);
      }
      offset += segment.getBatchBytes(header.bodyBytes());
    }
  }

  private DamagedDiskException createCorruptionException(long offset) {
    return new DamagedDiskException(
        "Log segment %s is corrupt at offset %d"
            .formatted(SegmentFiles.formatName(segment.getSequence()), offset));
  }

  private @Nullable BatchHeader readHeader(long offset) {
    return LogFormat.decodeBatchHeader(
        readBytes(offset, LogFormat.BATCH_HEADER_BYTES), segment.header, offset);
  }

  /** Returns fewer bytes at the end of the file. Offsets must ascend from call to call. */
  private ByteBuffer readBytes(long offset, int maxBytes) {
    int length = Math.clamp(fileBytes - offset, 0, maxBytes);
    if (offset + length > windowOffset + window.limit()) {
      int windowBytes = Math.clamp(fileBytes - offset, 0, Math.max(length, WINDOW_BYTES));
      if (windowBytes > window.capacity()) {
        window = ByteBuffer.allocate(windowBytes);
      }
      windowOffset = offset;
      segment.file.read(offset, window.clear().limit(windowBytes));
    }
    return window.slice((int) (offset - windowOffset), length);
  }
}
