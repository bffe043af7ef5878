package io.tierflow.storage.log;

import io.tierflow.runtime.FileStore;
import io.tierflow.storage.log.LogFormat.SegmentHeader;
import java.util.concurrent.atomic.AtomicInteger;

/** One open file of the log. A position is a segment's sequence and an offset, in one long. */
final class Segment {
  static final long MAX_OFFSET = 0xFFFF_FFFFL;

  final SegmentHeader header;
  final FileStore.File file;

  /** Reads in progress. The file is not recycled while there is one. */
  final AtomicInteger readerCount = new AtomicInteger();

  /** The offset of the next batch. Only the writer changes it. */
  volatile long endOffset;

  /** What the compression of its entries has saved. Confined to the writer. */
  long savedBytes;

  Segment(SegmentHeader header, FileStore.File file) {
    this.header = header;
    this.file = file;
    this.endOffset = header.blockBytes();
  }

  long getSequence() {
    return header.sequence();
  }

  /** Returns the size without compression, which determines how long a replay takes. */
  long getPlainBytes() {
    return endOffset + savedBytes;
  }

  long toPosition(long offset) {
    return getSequence() << 32 | offset;
  }

  static long toSequence(long position) {
    return position >>> 32;
  }

  static long toOffset(long position) {
    return position & MAX_OFFSET;
  }

  /** Returns the size of a batch, with its header and its padding. */
  int getBatchBytes(int bodyBytes) {
    return Math.ceilDiv(LogFormat.BATCH_HEADER_BYTES + bodyBytes, header.blockBytes())
        * header.blockBytes();
  }
}
