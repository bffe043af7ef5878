package io.tierflow.runtime;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * One directory of files. All methods block, are thread-safe, and throw UncheckedIOException. A
 * crash may lose or tear any write that was not synced.
 */
public interface FileStore {
  /** Returns the file names in lexicographic order. */
  List<String> listFiles();

  /** Creates the file if it is absent. Its name is durable after {@link #syncDirectory}. */
  File openFile(String name);

  /**
   * Opens an existing file for writes that need not be cached, whose offsets and sizes are
   * multiples of {@code blockBytes}. They still need {@link File#sync}. Do not read through the
   * result. Only one thread at a time may open or write such files.
   */
  default File openForBlockWrites(String name, int blockBytes) {
    return openFile(name);
  }

  /** Atomically replaces {@code target}. Durable after {@link #syncDirectory}. */
  void renameFile(String source, String target);

  void deleteFile(String name);

  void syncDirectory();

  long getUsableBytes();

  long getTotalBytes();

  /** An open file. */
  interface File extends AutoCloseable {
    long getSize();

    /** Fills {@code target}, or reads up to the end of the file. */
    void read(long offset, ByteBuffer target);

    /** Like {@link #read}, but returns false if the device fails the read, as on a bad sector. */
    boolean tryRead(long offset, ByteBuffer target);

    /** Writes all remaining bytes of {@code source}. */
    void write(long offset, ByteBuffer source);

    void truncate(long size);

    /** Makes the contents and the size durable. */
    void sync();

    /** Makes later reads of a synced file show what the device holds. */
    void evictCachedPages();

    @Override
    void close();
  }
}
