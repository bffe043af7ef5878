package io.tierflow.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The functions of 64-bit Linux for which the JDK has no API. Addresses are numbers. */
public final class Libc {
  private static final MethodHandle OPEN = findFunction("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = findFunction("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle ADVISE =
      findFunction("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle ADVISE_MEMORY =
      findFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle SYNC_RANGE =
      findFunction("sync_file_range", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle SYSTEM_CALL =
      findFunction("syscall", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle READ =
      findFunction("preadv2", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);
  private static final MethodHandle ALLOCATE =
      findFunction("aligned_alloc", JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle FREE = findFunction("free", JAVA_INT, JAVA_LONG);
  private static final MethodHandle GET_PAGE_SIZE = findFunction("getpagesize", JAVA_INT);

  static final int PAGE_BYTES = (int) call(() -> (int) GET_PAGE_SIZE.invokeExact());

  static final int POSIX_FADV_RANDOM = 1;
  static final int POSIX_FADV_DONTNEED = 4;
  static final int RWF_NOWAIT = 8;
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int O_NOATIME = 0x40000;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final long SYS_CACHESTAT = 451;
  private static final int SYNC_FILE_RANGE_WRITE = 2;

  interface Call {
    long invoke() throws Throwable;
  }

  private Libc() {}

  /** Returns a descriptor, or -1. Only a file's owner may spare its reads the access time. */
  static int openForReading(MemorySegment path) {
    int descriptor = (int) call(() -> (int) OPEN.invokeExact(path, O_RDONLY_CLOEXEC | O_NOATIME));
    return descriptor >= 0
        ? descriptor
        : (int) call(() -> (int) OPEN.invokeExact(path, O_RDONLY_CLOEXEC));
  }

  public static void closeFile(int descriptor) {
    call(() -> (int) CLOSE.invokeExact(descriptor));
  }

  static void adviseFile(int descriptor, int advice) {
    call(() -> (int) ADVISE.invokeExact(descriptor, 0L, 0L, advice));
  }

  /** Starts to write the file's dirty pages, and does not wait for them. */
  public static void startWriteback(int descriptor) {
    call(() -> (int) SYNC_RANGE.invokeExact(descriptor, 0L, 0L, SYNC_FILE_RANGE_WRITE));
  }

  /**
   * Fills a {@code struct cachestat} for a {@code struct cachestat_range}. Returns false before
   * Linux 6.5. Unlike {@code mincore}, it does not wait for the lock of the address space.
   */
  static boolean queryPageCache(int descriptor, long rangeAddress, long resultAddress) {
    return call(() ->
        (long)
            SYSTEM_CALL.invokeExact(
                SYS_CACHESTAT, (long) descriptor, rangeAddress, resultAddress, 0L))
        == 0;
  }

  /** Returns the number of bytes that were read into one {@code struct iovec}, or -1. */
  static long readFile(int descriptor, long vectorAddress, long fileOffset, int flags) {
    return call(() -> (long) READ.invokeExact(descriptor, vectorAddress, 1, fileOffset, flags));
  }

  /** Unlike closing a shared arena, freeing this memory does not interrupt every thread. */
  @SuppressWarnings("restricted")
  public static MemorySegment allocateMemory(long sizeBytes, long alignment) {
    long paddedBytes = Math.ceilDiv(sizeBytes, alignment) * alignment;
    long address = call(() -> (long) ALLOCATE.invokeExact(alignment, paddedBytes));
    if (address == 0) {
      throw new OutOfMemoryError("Cannot allocate " + sizeBytes + " bytes");
    }
    return MemorySegment.ofAddress(address).reinterpret(sizeBytes);
  }

  /** Asks the kernel for huge pages, which spare random accesses most misses in the page table. */
  @SuppressWarnings("restricted")
  public static MemorySegment allocateHugePages(Arena arena, long sizeBytes) {
    MemorySegment memory = allocateMemory(sizeBytes, HUGE_PAGE_BYTES);
    call(() -> (int) ADVISE_MEMORY.invokeExact(memory.address(), sizeBytes, MADV_HUGEPAGE));
    return memory.reinterpret(arena, Libc::freeMemory);
  }

  /** Faults the pages in, and changes no content. Does nothing where they are not writable. */
  public static void populatePages(long address, long sizeBytes) {
    call(() -> (int) ADVISE_MEMORY.invokeExact(address, sizeBytes, MADV_POPULATE_WRITE));
  }

  public static void freeMemory(MemorySegment memory) {
    call(() -> (int) FREE.invokeExact(memory.address()));
  }

  static long call(Call call) {
    try {
      return call.invoke();
    } catch (Throwable e) {
      throw new IllegalStateException("A call to a native function has failed", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }
}
