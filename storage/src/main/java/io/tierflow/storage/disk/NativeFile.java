package io.tierflow.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** An immutable file whose reads can be limited to the page cache. Thread-safe until it closes. */
public final class NativeFile implements AutoCloseable {
  /** The most that one system call reads for an array. */
  public static final int MAX_READ_BYTES = 256 << 10;

  private static final ThreadLocal<MemorySegment> READ_BUFFERS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(MAX_READ_BYTES));

  /** Holds a pair of numbers and then a {@code struct cachestat}, during one call. */
  private static final ThreadLocal<MemorySegment> ARGUMENTS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 7));

  public final long sizeBytes;
  private final int descriptor;

  public NativeFile(Path path, long sizeBytes) throws IOException {
    this.sizeBytes = sizeBytes;
    descriptor = openDescriptor(path);
    Libc.adviseFile(descriptor, Libc.POSIX_FADV_RANDOM);
  }

  public static int openDescriptor(Path path) throws IOException {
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
   * mayBlock}, it does not wait for the disk.
   */
  public boolean readBytes(long fileOffset, long targetAddress, int byteCount, boolean mayBlock) {
    MemorySegment arguments = ARGUMENTS.get();
    // RWF_NOWAIT alone would submit the missing pages' reads, which blocks if the queue is full.
    if (!mayBlock && hasUncachedPage(fileOffset, byteCount, arguments)) {
      return false;
    }
    arguments.setAtIndex(JAVA_LONG, 0, targetAddress);
    arguments.setAtIndex(JAVA_LONG, 1, byteCount);
    int flags = mayBlock ? 0 : Libc.RWF_NOWAIT;
    return Libc.readFile(descriptor, arguments.address(), fileOffset, flags) == byteCount;
  }

  /** The same for the start of an array. */
  public boolean readBytes(long fileOffset, byte[] target, int byteCount, boolean mayBlock) {
    MemorySegment buffer = READ_BUFFERS.get();
    for (int offset = 0; offset < byteCount; offset += MAX_READ_BYTES) {
      int length = Math.min(MAX_READ_BYTES, byteCount - offset);
      if (!readBytes(fileOffset + offset, buffer.address(), length, mayBlock)) {
        return false;
      }
      MemorySegment.copy(buffer, JAVA_BYTE, 0, target, offset, length);
    }
    return true;
  }

  /** Returns false if the kernel does not tell. */
  private boolean hasUncachedPage(long fileOffset, int byteCount, MemorySegment arguments) {
    arguments.setAtIndex(JAVA_LONG, 0, fileOffset);
    arguments.setAtIndex(JAVA_LONG, 1, byteCount);
    long pageCount =
        Math.ceilDiv(fileOffset + byteCount, Libc.PAGE_BYTES) - fileOffset / Libc.PAGE_BYTES;
    return Libc.queryPageCache(
            descriptor, arguments.address(), arguments.address() + 2 * Long.BYTES)
        && arguments.getAtIndex(JAVA_LONG, 2) < pageCount;
  }

  @Override
  public void close() {
    Libc.closeFile(descriptor);
  }
}
