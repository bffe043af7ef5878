package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The address space of one write buffer, in pages that are not contiguous. */
final class BufferMemory {
  private static final int PAGE_BYTES = PagePool.PAGE_BYTES;

  private final PagePool pool;
  private final List<ByteBuffer> pages = new ArrayList<>();
  private int endAddress;

  /** Keeps the compiler from removing a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedBits;

  BufferMemory(PagePool pool) {
    this.pool = pool;
  }

  long getSizeBytes() {
    return (long) pages.size() * PAGE_BYTES;
  }

  /** Returns the address of {@code sizeBytes} that may span pages. */
  int allocateBytes(int sizeBytes) {
    int address = endAddress;
    endAddress = Math.addExact(address, sizeBytes);
    while (getSizeBytes() < endAddress) {
      pages.add(pool.takePage());
    }
    return address;
  }

  /** Returns the address of {@code sizeBytes} within one page. */
  int allocateInPage(int sizeBytes) {
    int remainingBytes = PAGE_BYTES - endAddress % PAGE_BYTES;
    if (sizeBytes > remainingBytes) {
      allocateBytes(remainingBytes);
    }
    return allocateBytes(sizeBytes);
  }

  int getInt(int address) {
    return pages.get(address / PAGE_BYTES).getInt(address % PAGE_BYTES);
  }

  /**
   * Loads the cache line of {@code address}, if it is allocated. Java has no prefetch instruction,
   * but the processor overlaps the misses of a short loop over this method.
   */
  void prefetchLine(int address) {
    if (address < endAddress) {
      prefetchedBits |= pages.get(address / PAGE_BYTES).get(address % PAGE_BYTES);
    }
  }

  void putInt(int address, int value) {
    pages.get(address / PAGE_BYTES).putInt(address % PAGE_BYTES, value);
  }

  void writeBytes(int address, ByteString source) {
    for (int offset = 0; offset < source.size(); ) {
      int position = (address + offset) % PAGE_BYTES;
      int length = Math.min(source.size() - offset, PAGE_BYTES - position);
      ByteBuffer page = pages.get((address + offset) / PAGE_BYTES);
      ByteString part =
          length == source.size() ? source : source.substring(offset, offset + length);
      part.copyTo(page.position(position));
      offset += length;
    }
  }

  void readBytes(int address, byte[] target, int targetOffset, int sizeBytes) {
    for (int offset = 0; offset < sizeBytes; ) {
      int position = (address + offset) % PAGE_BYTES;
      int length = Math.min(sizeBytes - offset, PAGE_BYTES - position);
      pages
          .get((address + offset) / PAGE_BYTES)
          .get(position, target, targetOffset + offset, length);
      offset += length;
    }
  }

  byte[] readBytes(int address, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    readBytes(address, bytes, 0, sizeBytes);
    return bytes;
  }

  void releasePages() {
    pool.returnPages(pages);
    pages.clear();
  }
}
