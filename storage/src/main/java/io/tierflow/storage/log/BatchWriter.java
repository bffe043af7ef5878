package io.tierflow.storage.log;

import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.storage.log.LogFormat.BatchHeader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends batches to the last segment, with one write and one fsync each. Confined to the writer.
 */
final class BatchWriter {
  /** A batch is larger only if it holds a single record. */
  private static final int MAX_BATCH_BODY_BYTES = 4 << 20;

  /** Bounds the plain size of the last segment, which no retention can delete. */
  private static final int MAX_COMPRESSION_RATIO = 3;

  volatile LongConsumer syncListener = _ -> {};

  final AtomicLong syncCount = new AtomicLong();

  private final LogIndex index;
  private final SegmentPool pool;
  private final SegmentFiles files;
  private final SyncMark syncMark;
  private final FreshnessToken token;

  /** The last segment, opened for whole blocks. */
  private FileStore.File batchFile;

  private ByteBuffer reusedBuffer = ByteBuffer.allocate(0);

  private @Nullable EntryCompressor compressor;

  /** After a failed fsync the file's contents are unknown, and a later fsync proves nothing. */
  private boolean failed;

  /** A segment up to this one is sealed even if it has room. */
  private long sealedSequence;

  BatchWriter(LogIndex index, SegmentPool pool, SegmentFiles files, FreshnessToken token) {
    this.index = index;
    this.pool = pool;
    this.files = files;
    this.token = token;
    batchFile = files.openForBatches(index.getLastSegment());
    syncMark = new SyncMark(files.files());
  }

  void closeFile() {
    batchFile.close();
    syncMark.closeFile();
  }

  void setCompressor(EntryCompressor compressor) {
    this.compressor = compressor;
  }

  void setSyncMarkEnabled(boolean isEnabled) {
    Segment segment = index.getLastSegment();
    syncMark.setEnabled(isEnabled, segment.toPosition(segment.endOffset));
  }

  /** Returns when {@code records} are durable and in the index. A crash preserves a prefix. */
  void writeRecords(List<LogRecord> records) {
    if (failed) {
      throw new IllegalStateException("An earlier write to the write-ahead log failed");
    }
    failed = true;
    int start = 0;
    int bodyBytes = 0;
    for (int i = 0; i < records.size(); i++) {
      int sizeBytes = records.get(i).getSizeBytes();
      if (bodyBytes > 0 && bodyBytes + sizeBytes > MAX_BATCH_BODY_BYTES) {
        writeBatch(records.subList(start, i), bodyBytes);
        start = i;
        bodyBytes = 0;
      }
      bodyBytes += sizeBytes;
    }
    List<LogRecord> rest = records.subList(start, records.size());
    if (bodyBytes > 0) {
      writeBatch(rest, bodyBytes);
    } else {
      index.applyRecords(rest, new long[rest.size()]);
    }
    failed = false;
  }

  /** Replaces the header of any torn batch, and records that all earlier batches are synced. */
  void writeEmptyBatch() {
    writeBatch(List.of(), 0);
  }

  /** Continues in a later segment than {@code sequence}, as soon as one is ready. */
  void sealSegment(long sequence) {
    sealedSequence = Math.max(sealedSequence, sequence);
    if (!failed && index.getLastSegment().getSequence() <= sealedSequence) {
      failed = true;
      writeEmptyBatch();
      failed = false;
    }
  }

  /** Returns the batch up to its last record, and fills {@code positions}. */
  private ByteBuffer encodeBody(
      Segment segment, List<LogRecord> records, int plainBytes, long[] positions) {
    // A single block cannot shrink, and the largest records leave no room for a dictionary.
    boolean isCompressible =
        segment.getBatchBytes(plainBytes) > segment.header.blockBytes()
            && plainBytes <= MAX_BATCH_BODY_BYTES
            && segment.savedBytes < (MAX_COMPRESSION_RATIO - 1L) * segment.header.allocatedBytes();
    EntryCompressor batchCompressor = isCompressible ? compressor : null;
    LogRecord dictionary = batchCompressor == null ? null : batchCompressor.startBatch(segment);
    int maxBytes = plainBytes + (dictionary == null ? 0 : dictionary.getSizeBytes());
    ByteBuffer buffer =
        getBuffer(segment.getBatchBytes(maxBytes)).position(LogFormat.BATCH_HEADER_BYTES);
    if (dictionary != null) {
      LogFormat.encodeRecord(buffer, dictionary);
    }
    for (int i = 0; i < records.size(); i++) {
      positions[i] = segment.toPosition(segment.endOffset + buffer.position());
      if (records.get(i).type() == RecordType.FLUSHED_INDEX) {
        continue;
      }
      if (batchCompressor == null) {
        LogFormat.encodeRecord(buffer, records.get(i));
      } else {
        batchCompressor.encodeRecord(buffer, records.get(i));
      }
    }
    segment.savedBytes += LogFormat.BATCH_HEADER_BYTES + maxBytes - buffer.position();
    return buffer;
  }

  private void writeBatch(List<LogRecord> records, int plainBytes) {
    Segment segment = index.getLastSegment();
    long offset = segment.endOffset;
    long[] positions = new long[records.size()];
    ByteBuffer buffer = encodeBody(segment, records, plainBytes, positions);
    int bodyBytes = buffer.position() - LogFormat.BATCH_HEADER_BYTES;
    int batchBytes = segment.getBatchBytes(bodyBytes);
    if (offset + batchBytes > Segment.MAX_OFFSET) {
      throw new IllegalStateException(
          "Log segment " + segment.getSequence() + " is full and its successor is not ready");
    }
    // Seal early enough that the next batch rarely extends the file. If the successor is not
    // ready, the file grows instead, which only makes the fsyncs slower.
    int allocatedBytes = segment.header.allocatedBytes();
    boolean nearlyFull =
        offset + batchBytes + Math.max(batchBytes, allocatedBytes / 64) > allocatedBytes;
    Segment successor =
        nearlyFull || segment.getSequence() <= sealedSequence ? pool.takeNextSegment() : null;

    int start = buffer.arrayOffset();
    Arrays.fill(buffer.array(), start + buffer.position(), start + batchBytes, (byte) 0);
    int checksum = LogFormat.computeChecksum(buffer.flip(), LogFormat.BATCH_HEADER_BYTES);
    LogFormat.encodeBatchHeader(
        buffer, segment.header, offset, new BatchHeader(bodyBytes, checksum, successor != null));
    long startNanos = System.nanoTime();
    batchFile.write(offset, buffer.limit(batchBytes));
    syncBatch(segment, offset);
    syncMark.writePosition(segment.toPosition(offset + batchBytes));
    token.recordSyncedPosition(segment.toPosition(offset + batchBytes));
    syncCount.incrementAndGet();
    syncListener.accept(System.nanoTime() - startNanos);

    segment.endOffset = offset + batchBytes;
    index.applyRecords(records, positions);
    if (successor != null) {
      index.addSegment(successor);
      batchFile.close();
      batchFile = files.openForBatches(successor);
    }
    pool.startTask();
  }

  /**
   * After a failed fsync, Linux may keep the pages cached as clean. The next process would recover
   * and acknowledge a batch that no fsync writes, so its header is erased.
   */
  private void syncBatch(Segment segment, long offset) {
    try {
      batchFile.sync();
    } catch (UncheckedIOException failure) {
      try {
        segment.file.write(offset, ByteBuffer.allocate(LogFormat.BATCH_HEADER_BYTES));
      } catch (UncheckedIOException writeFailure) {
        failure.addSuppressed(writeFailure);
      }
      throw failure;
    }
  }

  private ByteBuffer getBuffer(int sizeBytes) {
    if (sizeBytes > MAX_BATCH_BODY_BYTES) {
      return ByteBuffer.allocate(sizeBytes);
    }
    if (sizeBytes > reusedBuffer.capacity()) {
      reusedBuffer = ByteBuffer.allocate(2 * Integer.highestOneBit(sizeBytes));
    }
    return reusedBuffer.clear();
  }
}
