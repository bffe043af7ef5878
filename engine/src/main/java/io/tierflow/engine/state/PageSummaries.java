package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The summaries of a log's pages in page order, read in place. Every message on the key reads all
 * of them, and a protobuf message per summary made that a tenth of its allocation.
 *
 * <p>A summary is the page number (8 bytes), the purge time (8), the size in KiB (2), the number of
 * fingerprints (2), and the fingerprints (4 each).
 */
final class PageSummaries {
  private static final int PURGE_TIME_OFFSET = 8;
  private static final int SIZE_OFFSET = 16;
  private static final int COUNT_OFFSET = 18;
  private static final int HEADER_BYTES = 20;

  private ByteString bytes;
  private ByteBuffer buffer;

  PageSummaries(ByteString bytes) {
    this.bytes = bytes;
    this.buffer = bytes.asReadOnlyByteBuffer().slice();
  }

  ByteString getBytes() {
    return bytes;
  }

  boolean isEmpty() {
    return bytes.isEmpty();
  }

  int countPages() {
    int count = 0;
    for (int offset = 0; offset < buffer.limit(); offset = getNextOffset(offset)) {
      count++;
    }
    return count;
  }

  long getMaxPurgeTimeMillis() {
    long timeMillis = 0;
    for (int offset = 0; offset < buffer.limit(); offset = getNextOffset(offset)) {
      timeMillis = Math.max(timeMillis, buffer.getLong(offset + PURGE_TIME_OFFSET));
    }
    return timeMillis;
  }

  long getTotalKibibytes() {
    long total = 0;
    for (int offset = 0; offset < buffer.limit(); offset = getNextOffset(offset)) {
      total += buffer.getChar(offset + SIZE_OFFSET);
    }
    return total;
  }

  /** Returns the first page at or after {@code minPage}, or {@link Long#MAX_VALUE}. */
  long findPage(long minPage) {
    for (int offset = 0; offset < buffer.limit(); offset = getNextOffset(offset)) {
      if (buffer.getLong(offset) >= minPage) {
        return buffer.getLong(offset);
      }
    }
    return Long.MAX_VALUE;
  }

  void forEachPageWithFingerprint(int fingerprint, LongConsumer action) {
    for (int offset = 0; offset < buffer.limit(); offset = getNextOffset(offset)) {
      int end = getNextOffset(offset);
      for (int index = offset + HEADER_BYTES; index < end; index += Integer.BYTES) {
        if (buffer.getInt(index) == fingerprint) {
          action.accept(buffer.getLong(offset));
          break;
        }
      }
    }
  }

  void addPage(long page, long purgeTimeMillis, int byteCount, List<ByteString> tokens) {
    ByteBuffer added =
        ByteBuffer.allocate(buffer.limit() + HEADER_BYTES + Integer.BYTES * tokens.size());
    added.put(buffer.duplicate()).putLong(page).putLong(purgeTimeMillis);
    added.putChar((char) (byteCount / 1024)).putChar((char) tokens.size());
    tokens.forEach(token -> added.putInt(Messages.computeFingerprint(token)));
    replaceBytes(UnsafeByteOperations.unsafeWrap(added.array()));
  }

  /** Removes the pages with a purge time before the limit, and passes each to {@code action}. */
  void removePages(long limitMillis, LongConsumer action) {
    int offset = 0;
    while (offset < buffer.limit()) {
      if (buffer.getLong(offset + PURGE_TIME_OFFSET) < limitMillis) {
        action.accept(buffer.getLong(offset));
        replaceBytes(bytes.substring(0, offset).concat(bytes.substring(getNextOffset(offset))));
      } else {
        offset = getNextOffset(offset);
      }
    }
  }

  private int getNextOffset(int offset) {
    return offset + HEADER_BYTES + Integer.BYTES * buffer.getChar(offset + COUNT_OFFSET);
  }

  private void replaceBytes(ByteString replacement) {
    bytes = replacement;
    buffer = replacement.asReadOnlyByteBuffer().slice();
  }
}
