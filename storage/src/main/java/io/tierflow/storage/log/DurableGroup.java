package io.tierflow.storage.log;

import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** The durable state of one group, and the location of each of its entries: 12 bytes an entry. */
final class DurableGroup {
  final GroupState state = new GroupState();

  // Element 0 describes the entry after the base index.
  private final LongArrayList positions = new LongArrayList();
  private final IntArrayList sizes = new IntArrayList();

  /** Positions ascend with the index above this one. Below it, moved entries break that order. */
  private long lastUnorderedIndex;

  /** Applies a record that was written at {@code position}. */
  void applyRecord(LogRecord record, long position) {
    switch (record.type()) {
      case ENTRY -> {
        state.appendEntry((LogEntry) record.payload());
        appendLocation(record.index(), position, record.getSizeBytes());
      }
      case MOVED_ENTRY -> {
        positions.set(toElement(record.index()), position);
        lastUnorderedIndex = Math.max(lastUnorderedIndex, record.index());
      }
      case HARD_STATE -> state.hardState = (HardState) record.payload();
      case BASE -> {
        int removedCount = toElement(record.index() + 1);
        state.advanceBaseIndex(record.index());
        positions.removeElements(0, removedCount);
        sizes.removeElements(0, removedCount);
      }
      case RESET -> {
        state.resetToBase(record.index(), record.term());
        positions.clear();
        sizes.clear();
      }
      case FLUSHED_INDEX -> state.advanceFlushedIndex(record.index());
      case DELETE, FIRST_SEGMENT, DICTIONARY ->
          throw new IllegalArgumentException("Unexpected record type " + record.type());
    }
  }

  /** Records the location of the entry that was just appended to {@link #state}. */
  void appendLocation(long index, long position, int sizeBytes) {
    positions.size(toElement(index));
    sizes.size(toElement(index));
    if (!positions.isEmpty() && position < positions.getLong(positions.size() - 1)) {
      lastUnorderedIndex = Math.max(lastUnorderedIndex, index);
    }
    positions.add(position);
    sizes.add(sizeBytes);
  }

  boolean containsEntry(long index) {
    return index > state.getBaseIndex() && index <= state.getLastIndex();
  }

  long getPosition(long index) {
    return positions.getLong(toElement(index));
  }

  int getSizeBytes(long index) {
    return sizes.getInt(toElement(index));
  }

  /** Returns, in ascending order, the indexes of the entries in this segment and older ones. */
  LongStream findIndexesUpToSegment(long sequence) {
    return findIndexes(state.getBaseIndex() + 1, sequence);
  }

  LongStream findUnflushedIndexesUpToSegment(long sequence) {
    return findIndexes(state.getFlushedIndex() + 1, sequence);
  }

  private LongStream findIndexes(long fromIndex, long maxSequence) {
    LongPredicate matches = index -> Segment.toSequence(getPosition(index)) <= maxSequence;
    return LongStream.rangeClosed(fromIndex, state.getLastIndex())
        .takeWhile(index -> index <= lastUnorderedIndex || matches.test(index))
        .filter(matches);
  }

  private int toElement(long index) {
    return Math.toIntExact(index - state.getBaseIndex() - 1);
  }
}
