package io.tierflow.raft.core;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A suffix of the log in memory. Only committed, durable entries are evicted. */
final class EntryCache {
  /** Approximates the heap that an entry occupies besides its payload. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** The length is a power of two, and an entry's slot is its index modulo the length. */
  private @Nullable LogEntry[] ring = new LogEntry[64];

  private long firstIndex;
  private long endIndex;
  private long sizeBytes;

  static int getSizeBytes(LogEntry entry) {
    return entry.getMutations().size() + ENTRY_OVERHEAD_BYTES;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Replaces any entries from {@code entry.index} on. */
  void appendEntry(LogEntry entry) {
    while (endIndex > firstIndex && endIndex > entry.getIndex()) {
      removeEntry(--endIndex);
    }
    if (endIndex == firstIndex) {
      firstIndex = entry.getIndex();
      endIndex = firstIndex;
    }
    if (endIndex - firstIndex == ring.length) {
      @Nullable LogEntry[] largerRing = new LogEntry[2 * ring.length];
      for (long index = firstIndex; index < endIndex; index++) {
        largerRing[(int) index & (largerRing.length - 1)] = getEntry(index);
      }
      ring = largerRing;
    }
    ring[getSlot(endIndex++)] = entry;
    sizeBytes += getSizeBytes(entry);
  }

  /**
   * Returns the entries from {@code fromIndex} to at most {@code toIndex}: as many as fit in {@code
   * maxBytes}, and at least one. The result is empty if {@code fromIndex} is not cached.
   */
  List<LogEntry> getEntries(long fromIndex, long toIndex, int maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    long totalBytes = 0;
    for (long index = fromIndex;
        index >= firstIndex && index < endIndex && index <= toIndex;
        index++) {
      LogEntry entry = getEntry(index);
      totalBytes += getSizeBytes(entry);
      if (totalBytes > maxBytes && !entries.isEmpty()) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  /** Evicts entries up to {@code maxIndex} while the cache is larger than {@code maxBytes}. */
  void evictEntries(long maxIndex, long maxBytes) {
    while (sizeBytes > maxBytes && firstIndex <= maxIndex) {
      removeEntry(firstIndex++);
    }
  }

  private void removeEntry(long index) {
    sizeBytes -= getSizeBytes(getEntry(index));
    ring[getSlot(index)] = null;
  }

  private LogEntry getEntry(long index) {
    return requireNonNull(ring[getSlot(index)]);
  }

  private int getSlot(long index) {
    return (int) index & (ring.length - 1);
  }
}
