package io.tierflow.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;

/** Controls the operating system's page cache. */
public final class PageCache {
  private PageCache() {}

  /**
   * Returns whether the file system of {@code path}, a non-empty file, lets a read return a cached
   * page and fail at any other. tmpfs and overlayfs do not.
   */
  public static boolean supportsNonBlockingReads(Path path) {
    try (NativeFile file = new NativeFile(path, Files.size(path));
        Arena arena = Arena.ofConfined()) {
      long targetAddress = arena.allocate(1).address();
      return file.readBytes(0, targetAddress, 1, true)
          && file.readBytes(0, targetAddress, 1, false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Drops the pages of {@code path} that are neither dirty nor being read. */
  public static void evictFile(Path path) throws IOException {
    int descriptor = NativeFile.openDescriptor(path);
    Libc.adviseFile(descriptor, Libc.POSIX_FADV_DONTNEED);
    Libc.closeFile(descriptor);
  }
}
