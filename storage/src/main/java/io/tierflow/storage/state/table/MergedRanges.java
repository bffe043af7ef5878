package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.RangeDeletions.NOT_DELETED;

import io.tierflow.storage.disk.NativeFile;
import io.tierflow.storage.state.table.BlockReader.Handle;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The deleted ranges of a merge's inputs as disjoint ranges, each with the highest sequence number
 * that deletes it. The calls follow the merge in key order.
 */
final class MergedRanges {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Range(byte[] start, byte[] end, long sequence) {}

  private final Deque<Range> remainingRanges = new ArrayDeque<>();

  /** They precede {@link #remainingRanges}, and no output has them yet. */
  private final List<Range> passedRanges = new ArrayList<>();

  MergedRanges(List<MergeInput> inputs) throws IOException {
    List<Range> ranges = new ArrayList<>();
    for (MergeInput input : inputs) {
      readRanges(input, ranges);
    }
    ranges.sort(Comparator.comparingLong(Range::sequence));
    NavigableMap<byte[], Long> sequencesByStart = new TreeMap<>(Arrays::compareUnsigned);
    for (Range range : ranges) {
      Map.Entry<byte[], Long> atEnd = sequencesByStart.floorEntry(range.end);
      sequencesByStart.put(range.end, atEnd == null ? NOT_DELETED : atEnd.getValue());
      sequencesByStart.subMap(range.start, range.end).clear();
      sequencesByStart.put(range.start, range.sequence);
    }
    sequencesByStart.forEach((start, sequence) -> {
      if (sequence != NOT_DELETED) {
        remainingRanges.add(new Range(start, sequencesByStart.higherKey(start), sequence));
      }
    });
  }

  /** Returns the sequence number below which the versions of {@code entry}'s key are deleted. */
  long findSequence(BlockCursor entry) {
    for (Range range; (range = remainingRanges.peekFirst()) != null; ) {
      if (entry.compareKey(range.start, range.start.length) < 0) {
        break;
      }
      if (entry.compareKey(range.end, range.end.length) < 0) {
        return range.sequence;
      }
      passedRanges.add(remainingRanges.removeFirst());
    }
    return NOT_DELETED;
  }

  /**
   * Removes and returns what lies below {@code end}, which is the last key that {@link
   * #findSequence} has seen, or null for no limit.
   */
  List<Range> takeRanges(byte @Nullable [] end) {
    List<Range> taken = new ArrayList<>(passedRanges);
    passedRanges.clear();
    Range next = remainingRanges.peekFirst();
    if (end == null) {
      taken.addAll(remainingRanges);
      remainingRanges.clear();
    } else if (next != null && Arrays.compareUnsigned(next.start, end) < 0) {
      taken.add(new Range(next.start, end, next.sequence));
      remainingRanges.removeFirst();
      remainingRanges.addFirst(new Range(end, next.end, next.sequence));
    }
    return taken;
  }

  private static void readRanges(MergeInput input, List<Range> ranges) throws IOException {
    try (NativeFile file = new NativeFile(input.path(), input.sizeBytes())) {
      BlockReader blocks = new BlockReader(file);
      Handle handle = blocks.findMetaBlock(TableFormat.RANGE_DELETION_BLOCK);
      if (handle == null) {
        return;
      }
      long baseSequence = blocks.getBaseSequence(input);
      for (BlockCursor entry = blocks.openCursor(handle); entry.readNext(); ) {
        Range range =
            new Range(entry.copyKey(), entry.copyValue(), baseSequence + entry.getSequence());
        // RocksDB's own compactions leave it to the reader to cut a range at the file's bounds.
        if (Arrays.compareUnsigned(range.start, input.smallestKey()) < 0
            || Arrays.compareUnsigned(range.end, input.largestKey()) > 0) {
          throw new IOException("A deleted range exceeds the bounds of " + input.path());
        }
        if (Arrays.compareUnsigned(range.start, range.end) < 0) {
          ranges.add(range);
        }
      }
    }
  }
}
