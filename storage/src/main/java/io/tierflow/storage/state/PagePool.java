package io.tierflow.storage.state;

import io.tierflow.storage.disk.Libc;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Off-heap pages that are reused instead of freed: on a virtual machine, the first access to new
 * memory costs more than filling it. {@link FlushScheduler} bounds the pages in use. A page is a
 * number, because an object per page would add a cache miss to each access. Thread-safe.
 */
final class PagePool implements AutoCloseable {
  static final int PAGE_BYTES = 32 << 10;

  private static final int SLAB_BYTES = 4 << 20;
  private static final int PAGES_PER_SLAB = SLAB_BYTES / PAGE_BYTES;

  private final Arena arena = Arena.ofShared();
  private final Deque<Integer> freePages = new ArrayDeque<>();

  /** Accessed only at absolute indexes. */
  private volatile ByteBuffer[] slabs = {};

  synchronized int takePage() {
    if (freePages.isEmpty()) {
      for (int index = 0; index < PAGES_PER_SLAB; index++) {
        freePages.addLast(slabs.length * PAGES_PER_SLAB + index);
      }
      ByteBuffer[] grown = Arrays.copyOf(slabs, slabs.length + 1);
      grown[slabs.length] = Libc.allocateHugePages(arena, SLAB_BYTES).asByteBuffer();
      slabs = grown;
    }
    return freePages.removeFirst();
  }

  synchronized void returnPage(int page) {
    freePages.addLast(page);
  }

  ByteBuffer getSlab(int page) {
    return slabs[page / PAGES_PER_SLAB];
  }

  static int getOffsetInSlab(int page) {
    return page % PAGES_PER_SLAB * PAGE_BYTES;
  }

  @Override
  public void close() {
    arena.close();
  }
}
