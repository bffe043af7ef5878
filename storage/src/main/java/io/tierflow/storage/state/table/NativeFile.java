package io.tierflow.storage.state.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** An immutable file whose reads can be limited to the page cache. Thread-safe until it closes. */
final class NativeFile implements AutoCloseable {
  /** The largest read that may be limited to the page cache. */
  static final int MAX_CACHED_READ_BYTES = 64 << 10;

  /** Holds a {@code struct iovec} or the result of {@code mincore}, during one call. */
  private static final ThreadLocal<MemorySegment> ARGUMENTS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 4));

  final long sizeBytes;
  private final int descriptor;
  private final long mappingAddress;

  NativeFile(Path path, long sizeBytes) throws IOException {
    this.sizeBytes = sizeBytes;
    descriptor = openDescriptor(path);
    mappingAddress = Libc.mapFile(descriptor, sizeBytes);
    if (mappingAddress == -1) {
      Libc.closeFile(descriptor);
      throw new IOException("Cannot map " + path);
    }
    Libc.adviseFile(descriptor, Libc.POSIX_FADV_RANDOM);
  }

  static int openDescriptor(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = Libc.openForReading(arena.allocateFrom(path.toString()));
      if (descriptor < 0) {
        throw new IOException("Cannot open " + path);
      }
      return descriptor;
    }
  }

  /**
   * Returns whether it has read {@code byteCount} bytes to {@code targetAddress}. Unless {@code
   * mayBlock}, it neither waits for the disk nor sends it a request.
   */
  boolean readBytes(long fileOffset, long targetAddress, int byteCount, boolean mayBlock) {
    MemorySegment arguments = ARGUMENTS.get();
    // RWF_NOWAIT alone would submit the missing pages' reads, which blocks if the queue is full.
    if (!mayBlock && !isCached(fileOffset, byteCount, arguments)) {
      return false;
    }
    arguments.setAtIndex(JAVA_LONG, 0, targetAddress);
    arguments.setAtIndex(JAVA_LONG, 1, byteCount);
    int flags = mayBlock ? 0 : Libc.RWF_NOWAIT;
    return Libc.readFile(descriptor, arguments.address(), fileOffset, flags) == byteCount;
  }

  private boolean isCached(long fileOffset, int byteCount, MemorySegment residency) {
    int offsetInPage = (int) (fileOffset % Libc.PAGE_BYTES);
    int spanBytes = offsetInPage + byteCount;
    if (byteCount > MAX_CACHED_READ_BYTES
        || !Libc.queryResidency(
            mappingAddress + fileOffset - offsetInPage, spanBytes, residency.address())) {
      return false;
    }
    int allCached = 1;
    for (int page = 0; page * Libc.PAGE_BYTES < spanBytes; page++) {
      allCached &= residency.get(JAVA_BYTE, page);
    }
    return allCached != 0;
  }

  @Override
  public void close() {
    Libc.unmapFile(mappingAddress, sizeBytes);
    Libc.closeFile(descriptor);
  }
}
