package io.tierflow.storage.state.table;

import java.io.IOException;
import java.nio.file.Path;

/** Controls the operating system's page cache. */
public final class PageCache {
  private PageCache() {}

  /** Drops the pages of {@code path} that are neither dirty nor being read. */
  public static void evictFile(Path path) throws IOException {
    int descriptor = NativeFile.openDescriptor(path);
    Libc.adviseFile(descriptor, Libc.POSIX_FADV_DONTNEED);
    Libc.closeFile(descriptor);
  }
}
