package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import io.tierflow.runtime.Prefetches;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The address space of one write buffer, in pages that are not contiguous. */
final class BufferMemory {
  private static final int PAGE_BYTES = PagePool.PAGE_BYTES;

  private final PagePool pool;
  private int[] pages = new int[4];
  private int pageCount;
  private int endAddress;
  private ByteBuffer writtenSlab = ByteBuffer.allocate(0);
  private ByteBuffer writeView = writtenSlab;

  BufferMemory(PagePool pool) {
    this.pool = pool;
  }

  long getSizeBytes() {
    return (long) pageCount * PAGE_BYTES;
  }

  /** Returns the address of {@code sizeBytes} that may span pages. */
  int allocateBytes(int sizeBytes) {
    int address = endAddress;
    endAddress = Math.addExact(address, sizeBytes);
    while (getSizeBytes() < endAddress) {
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageCount);
      }
      pages[pageCount++] = pool.takePage();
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
    return getSlab(address).getInt(getOffset(address));
  }

  /**
   * Loads the cache line of {@code address}, if it is allocated. Java has no prefetch instruction,
   * but the processor overlaps the misses of a short loop over this method.
   */
  void prefetchLine(int address) {
    if (address < endAddress) {
      Prefetches.consumeBits(getSlab(address).get(getOffset(address)));
    }
  }

  void putInt(int address, int value) {
    getSlab(address).putInt(getOffset(address), value);
  }

  void writeBytes(int address, ByteString source) {
    for (int offset = 0; offset < source.size(); ) {
      int start = address + offset;
      int length = Math.min(source.size() - offset, PAGE_BYTES - start % PAGE_BYTES);
      ByteString part =
          length == source.size() ? source : source.substring(offset, offset + length);
      part.copyTo(getWriteView(start).position(getOffset(start)));
      offset += length;
    }
  }

  void readBytes(int address, byte[] target, int targetOffset, int sizeBytes) {
    for (int offset = 0; offset < sizeBytes; ) {
      int start = address + offset;
      int length = Math.min(sizeBytes - offset, PAGE_BYTES - start % PAGE_BYTES);
      getSlab(start).get(getOffset(start), target, targetOffset + offset, length);
      offset += length;
    }
  }

  byte[] readBytes(int address, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    readBytes(address, bytes, 0, sizeBytes);
    return bytes;
  }

  void releasePages() {
    while (pageCount > 0) {
      pool.returnPage(pages[--pageCount]);
    }
    pages = new int[0];
  }

  private ByteBuffer getSlab(int address) {
    return pool.getSlab(pages[address / PAGE_BYTES]);
  }

  private int getOffset(int address) {
    return PagePool.getOffsetInSlab(pages[address / PAGE_BYTES]) + address % PAGE_BYTES;
  }

  /** A ByteString copies only to a buffer's position. Most writes continue in the same slab. */
  @SuppressWarnings("ReferenceEquality")
  private ByteBuffer getWriteView(int address) {
    ByteBuffer slab = getSlab(address);
    if (slab != writtenSlab) {
      writtenSlab = slab;
      writeView = slab.duplicate();
    }
    return writeView;
  }
}
