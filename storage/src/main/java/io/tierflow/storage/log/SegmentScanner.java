package io.tierflow.storage.log;

import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.log.LogFormat.BatchHeader;
import io.tierflow.storage.log.LogFormat.RecordView;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the batches of one segment. No length field makes it allocate more than the file's size.
 */
final class SegmentScanner {
  private static final int WINDOW_BYTES = 256 << 10;

  /** What follows the valid batches of a segment. */
  enum Ending {
    SEALED,
    /** Nothing, or a torn write. */
    OPEN,
    /** The segment has no batch header at all. */
    UNUSED,
    /** A later batch header, which proves that the invalid bytes before it were synced. */
    CORRUPT
  }

  /** {@code positions} has one element for each of {@code records}. */
  record Contents(List<RecordView> records, LongList positions, long endOffset, Ending ending) {}

  private final Segment segment;
  private final long fileBytes;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowOffset;

  SegmentScanner(Segment segment) {
    this.segment = segment;
    this.fileBytes = segment.file.getSize();
  }

  /** Returns the valid batches at the segment's start. Changes nothing, not even its end offset. */
  Contents scanRecords() {
    List<RecordView> records = new ArrayList<>();
    LongList positions = new LongArrayList();
    long batchOffset = segment.header.blockBytes();
    BatchHeader header = readHeader(batchOffset);
    boolean hasFirstHeader = header != null;
    for (; header != null; header = readHeader(batchOffset)) {
      long bodyOffset = batchOffset + LogFormat.BATCH_HEADER_BYTES;
      ByteBuffer body = readBytes(bodyOffset, header.bodyBytes());
      if (body.remaining() != header.bodyBytes()
          || LogFormat.computeChecksum(body, 0) != header.bodyChecksum()) {
        break;
      }
      while (body.hasRemaining()) {
        positions.add(segment.toPosition(bodyOffset + body.position()));
        records.add(LogFormat.decodeRecord(body).copyForRecovery());
      }
      batchOffset += segment.getBatchBytes(header.bodyBytes());
      if (header.sealed()) {
        return new Contents(records, positions, batchOffset, Ending.SEALED);
      }
    }
    Ending ending = hasFirstHeader ? Ending.OPEN : Ending.UNUSED;
    return new Contents(
        records, positions, batchOffset, hasBatchAfter(batchOffset) ? Ending.CORRUPT : ending);
  }

  private boolean hasBatchAfter(long batchOffset) {
    int blockBytes = segment.header.blockBytes();
    for (long offset = batchOffset + blockBytes; offset < fileBytes; offset += blockBytes) {
      if (readHeader(offset) != null) {
        return true;
      }
    }
    return false;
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
