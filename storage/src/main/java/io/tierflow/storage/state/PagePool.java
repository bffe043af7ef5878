package io.tierflow.storage.state;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Off-heap pages that are reused instead of freed: on a virtual machine, the first access to new
 * memory costs more than filling it. {@link FlushScheduler} bounds the pages in use. Thread-safe.
 */
final class PagePool implements AutoCloseable {
  static final int PAGE_BYTES = 32 << 10;

  private static final int SLAB_BYTES = 4 << 20;

  private final Arena arena = Arena.ofShared();
  private final Deque<ByteBuffer> freePages = new ArrayDeque<>();

  synchronized ByteBuffer takePage() {
    if (freePages.isEmpty()) {
      ByteBuffer slab = arena.allocate(SLAB_BYTES).asByteBuffer();
      for (int offset = 0; offset < SLAB_BYTES; offset += PAGE_BYTES) {
        freePages.addLast(slab.slice(offset, PAGE_BYTES));
      }
    }
    return freePages.removeFirst();
  }

  synchronized void returnPages(List<ByteBuffer> pages) {
    freePages.addAll(pages);
  }

  @Override
  public void close() {
    arena.close();
  }
}
