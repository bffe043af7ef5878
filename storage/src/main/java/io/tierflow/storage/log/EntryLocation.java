package io.tierflow.storage.log;

import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.storage.disk.DamagedDiskException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record of one entry, and a reference to its segment that {@link #readEntries} releases.
 * {@code sizeBytes} is its size before any compression.
 */
record EntryLocation(int groupId, long index, Segment segment, long position, int sizeBytes) {
  /** {@code entries} ends before the first location that has {@code damage}. */
  record ReadResult(List<LogEntry> entries, @Nullable DamagedDiskException damage) {}

  /** Blocks, and releases all of {@code locations}. */
  static ReadResult readEntries(List<EntryLocation> locations) {
    List<LogEntry> entries = new ArrayList<>(locations.size());
    EntryReader reader = new EntryReader();
    try {
      locations.forEach(location -> entries.add(reader.readEntry(location)));
      return new ReadResult(entries, null);
    } catch (DamagedDiskException e) {
      return new ReadResult(entries, e);
    } finally {
      locations.forEach(location -> location.segment.readerCount.decrementAndGet());
    }
  }
}
