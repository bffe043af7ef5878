package io.tierflow.storage.log;

import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.log.LogFormat.RecordView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one group from the records that remain. They are a suffix of its history, so the base
 * position and moved entries may follow the entries that they precede in index order.
 */
final class GroupReplay {
  private record Location(long term, long position, int sizeBytes) {}

  private final int groupId;
  private @Nullable HardState hardState;
  private long baseIndex;
  private long baseTerm;

  // The appended entries, which are consecutive from firstIndex.
  private long firstIndex;
  private final LongArrayList terms = new LongArrayList();
  private final LongArrayList positions = new LongArrayList();
  private final IntArrayList sizes = new IntArrayList();

  /** A moved entry supersedes an appended one with the same index. */
  private final TreeMap<Long, Location> movedEntries = new TreeMap<>();

  private final TreeMap<Long, LogEntry> configurationEntries = new TreeMap<>();

  GroupReplay(int groupId) {
    this.groupId = groupId;
  }

  void applyRecord(RecordView record, long position) {
    long index = record.index();
    switch (record.type()) {
      case ENTRY -> appendEntry(record, position);
      case MOVED_ENTRY ->
          movedEntries.put(index, new Location(record.term(), position, record.sizeBytes()));
      case HARD_STATE -> hardState = record.parsePayload(HardState.parser());
      case BASE, RESET -> {
        if (record.type() == RecordType.RESET) {
          removeEntriesFrom(0);
        }
        baseIndex = index;
        baseTerm = record.term();
      }
      default -> throw new IllegalArgumentException("Unexpected record type " + record.type());
    }
    if (record.configuration()) {
      configurationEntries.put(index, record.parsePayload(LogEntry.parser()));
    }
  }

  private void appendEntry(RecordView record, long position) {
    if (terms.isEmpty() || record.index() < getEndIndex()) {
      removeEntriesFrom(record.index());
    } else if (record.index() > getEndIndex()) {
      throw createMissingEntryException(getEndIndex());
    }
    terms.add(record.term());
    positions.add(position);
    sizes.add(record.sizeBytes());
  }

  private void removeEntriesFrom(long index) {
    int retainedCount = Math.clamp(index - firstIndex, 0, terms.size());
    terms.size(retainedCount);
    positions.size(retainedCount);
    sizes.size(retainedCount);
    movedEntries.tailMap(index).clear();
    configurationEntries.tailMap(index).clear();
    if (retainedCount == 0) {
      firstIndex = index;
    }
  }

  /** Throws DamagedDiskException unless the entries are consecutive from the base index. */
  DurableGroup buildGroup() {
    DurableGroup group = new DurableGroup();
    group.state.hardState = hardState;
    group.state.resetToBase(baseIndex, baseTerm);
    long endIndex =
        Math.max(getEndIndex(), movedEntries.isEmpty() ? 0 : movedEntries.lastKey() + 1);
    for (long index = baseIndex + 1; index < endIndex; index++) {
      Location location = findLocation(index);
      group.state.appendEntry(index, location.term(), configurationEntries.get(index));
      group.appendLocation(index, location.position(), location.sizeBytes());
    }
    return group;
  }

  private Location findLocation(long index) {
    Location moved = movedEntries.get(index);
    if (moved != null) {
      return moved;
    }
    if (index < firstIndex || index >= getEndIndex()) {
      throw createMissingEntryException(index);
    }
    int element = (int) (index - firstIndex);
    return new Location(terms.getLong(element), positions.getLong(element), sizes.getInt(element));
  }

  private long getEndIndex() {
    return firstIndex + terms.size();
  }

  private DamagedDiskException createMissingEntryException(long index) {
    return new DamagedDiskException("Entry " + index + " of group " + groupId + " is missing");
  }
}
