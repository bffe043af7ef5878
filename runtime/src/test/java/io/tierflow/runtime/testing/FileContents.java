package io.tierflow.runtime.testing;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The bytes of one simulated file, in the page cache and on the device. */
final class FileContents {
  private static final int SECTOR_BYTES = 512;

  /** A write, or a truncation to {@code offset} if {@code data} is null. */
  private record Operation(int offset, byte @Nullable [] data) {}

  private final List<Operation> unsyncedOperations = new ArrayList<>();
  private Bytes cached = new Bytes();
  private Bytes durable = new Bytes();

  int getSize() {
    return cached.size;
  }

  void read(long offset, ByteBuffer target) {
    if (offset < cached.size) {
      target.put(
          cached.array, (int) offset, Math.min(target.remaining(), cached.size - (int) offset));
    }
  }

  void write(long offset, ByteBuffer source) {
    byte[] data = new byte[source.remaining()];
    source.get(data);
    addOperation(new Operation(Math.toIntExact(offset), data));
  }

  void truncate(long size) {
    if (size < cached.size) {
      addOperation(new Operation((int) size, null));
    }
  }

  private void addOperation(Operation operation) {
    cached.applyOperation(operation);
    unsyncedOperations.add(operation);
  }

  void sync() {
    unsyncedOperations.forEach(durable::applyOperation);
    unsyncedOperations.clear();
  }

  /** Keeps none, all, a torn prefix, or random sectors of the unsynced operations. */
  void losePower(RandomGenerator random) {
    if (unsyncedOperations.isEmpty()) {
      return;
    }
    switch (random.nextInt(6)) {
      case 0 -> sync();
      case 1, 2 -> keepTornPrefix(random);
      case 3 -> unsyncedOperations.forEach(operation -> keepRandomSectors(operation, random));
      default -> {}
    }
    dropUnsyncedOperations();
  }

  /** As after a failed fsync in Linux: the writes stay cached, but no later fsync persists them. */
  void markPagesClean() {
    unsyncedOperations.clear();
  }

  void evictCleanPages() {
    if (unsyncedOperations.isEmpty()) {
      dropUnsyncedOperations();
    }
  }

  void dropUnsyncedOperations() {
    unsyncedOperations.clear();
    cached = durable.copyBytes();
  }

  private void keepTornPrefix(RandomGenerator random) {
    int tornIndex = random.nextInt(unsyncedOperations.size());
    unsyncedOperations.subList(0, tornIndex).forEach(durable::applyOperation);
    Operation torn = unsyncedOperations.get(tornIndex);
    if (torn.data != null) {
      durable.write(torn.offset, torn.data, 0, random.nextInt(torn.data.length + 1));
    }
  }

  private void keepRandomSectors(Operation operation, RandomGenerator random) {
    if (operation.data == null) {
      if (random.nextBoolean()) {
        durable.applyOperation(operation);
      }
      return;
    }
    int start = 0;
    while (start < operation.data.length) {
      int sectorRemainder = SECTOR_BYTES - (operation.offset + start) % SECTOR_BYTES;
      int length = Math.min(sectorRemainder, operation.data.length - start);
      if (random.nextBoolean()) {
        durable.write(operation.offset + start, operation.data, start, length);
      }
      start += length;
    }
  }

  /** Returns the size without the trailing zeros of preallocated space. */
  int getWrittenSize() {
    int size = cached.size;
    while (size > 0 && cached.array[size - 1] == 0) {
      size--;
    }
    return size;
  }

  void flipBit(int offset, int bitIndex) {
    cached.array[offset] ^= (byte) (1 << bitIndex);
    if (offset < durable.size) {
      durable.array[offset] ^= (byte) (1 << bitIndex);
    }
  }

  FileContents copyAsDurable() {
    FileContents copy = new FileContents();
    copy.cached = cached.copyBytes();
    copy.durable = cached.copyBytes();
    return copy;
  }

  /** A growable array that is zero beyond {@code size}. */
  private static final class Bytes {
    private byte[] array = new byte[0];
    private int size;

    void applyOperation(Operation operation) {
      if (operation.data != null) {
        write(operation.offset, operation.data, 0, operation.data.length);
      } else if (operation.offset < size) {
        Arrays.fill(array, operation.offset, size, (byte) 0);
        size = operation.offset;
      }
    }

    void write(int offset, byte[] data, int start, int length) {
      if (offset + length > array.length) {
        array = Arrays.copyOf(array, Math.max(offset + length, 2 * array.length));
      }
      System.arraycopy(data, start, array, offset, length);
      size = Math.max(size, offset + length);
    }

    Bytes copyBytes() {
      Bytes copy = new Bytes();
      copy.write(0, array, 0, size);
      return copy;
    }
  }
}
