package io.tierflow.storage.state.table;

import com.google.protobuf.ByteString;
import java.nio.file.Path;

/**
 * What the manifest records of a new table file. Both keys end with their trailers.
 *
 * @param recordCount the values and the deletions of single keys
 * @param tableId the first half of the unique id, which {@link #ID_SUFFIX} completes
 */
public record TableSummary(
    Path path,
    long sizeBytes,
    ByteString smallestKey,
    ByteString largestKey,
    long smallestSequence,
    long largestSequence,
    int recordCount,
    long tableId) {
  /**
   * RocksDB derives this from properties that {@link TableBuilder} writes equally into every file,
   * and refuses a file whose id differs from that in the manifest.
   */
  public static final long ID_SUFFIX = 0xBD73031ECB0E18D5L;
}
