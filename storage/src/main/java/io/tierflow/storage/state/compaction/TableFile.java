package io.tierflow.storage.state.compaction;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;

/** One table file. Both keys are inclusive, and {@code entryCount} includes the deletions. */
public record TableFile(
    String name,
    long sizeBytes,
    ByteString smallestKey,
    ByteString largestKey,
    long entryCount,
    long deletionCount) {
  static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

  public static long sumSizes(List<TableFile> files) {
    return files.stream().mapToLong(TableFile::sizeBytes).sum();
  }

  boolean overlapsRange(ByteString firstKey, ByteString lastKey) {
    return KEY_ORDER.compare(smallestKey, lastKey) <= 0
        && KEY_ORDER.compare(largestKey, firstKey) >= 0;
  }
}
