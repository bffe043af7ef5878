package io.tierflow.storage.state.compaction;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;

/** One file of level 0, or all files of another level in key order. */
public record SortedRun(int level, List<TableFile> files) {
  public static final int LAST_LEVEL = 6;

  public long getSizeBytes() {
    return TableFile.sumSizes(files);
  }

  /**
   * Returns the files that RocksDB includes in a compaction of the inclusive key range: those that
   * overlap it, and the neighbours with which they share a boundary key.
   */
  List<TableFile> findFiles(ByteString firstKey, ByteString lastKey) {
    int start = 0;
    while (start < files.size() && !files.get(start).overlapsRange(firstKey, lastKey)) {
      start++;
    }
    int end = start;
    while (end < files.size()
        && (files.get(end).overlapsRange(firstKey, lastKey) || sharesKeyWithPrevious(end))) {
      end++;
    }
    while (start < end && sharesKeyWithPrevious(start)) {
      start--;
    }
    return files.subList(start, end);
  }

  /** Counts the files, and those that share boundary keys as one. */
  long countIndivisibleParts() {
    return IntStream.range(0, files.size()).filter(index -> !sharesKeyWithPrevious(index)).count();
  }

  private boolean sharesKeyWithPrevious(int index) {
    return index > 0 && files.get(index - 1).largestKey().equals(files.get(index).smallestKey());
  }
}
