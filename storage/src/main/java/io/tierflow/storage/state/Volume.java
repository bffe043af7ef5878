package io.tierflow.storage.state;

import java.nio.file.Path;
import java.util.function.LongSupplier;

/** The file system that holds the database. */
record Volume(LongSupplier usableBytes, long totalBytes) {
  static Volume ofDirectory(Path directory) {
    return new Volume(directory.toFile()::getUsableSpace, directory.toFile().getTotalSpace());
  }

  /**
   * The upper limit bounds the cost of reading a whole index or filter when the cache is too small.
   * A small disk has smaller files, since a compaction step needs space for a few.
   */
  long getMaxFileBytes() {
    return Math.clamp(totalBytes / 512, 1 << 20, 16 << 20);
  }

  /** A flush writes one file, which a compaction can only take whole. */
  long getMaxFlushBytes() {
    return 4 * getMaxFileBytes();
  }
}
