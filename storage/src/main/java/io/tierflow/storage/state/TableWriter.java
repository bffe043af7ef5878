package io.tierflow.storage.state;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes one table file at a time, from records in ascending key order. */
final class TableWriter implements AutoCloseable {
  private static final String FILE_NAME = "flush.tmp";
  private static final int READ_BYTES = 256 << 10;

  private final RocksDatabase database;
  private final Path file;
  private final SstFileWriter writer;
  private final MethodHandle deleteRange = findDeleteRange();
  private ByteBuffer key = ByteBuffer.allocateDirect(1024);
  private ByteBuffer value = ByteBuffer.allocateDirect(READ_BYTES);

  TableWriter(RocksDatabase database) {
    this.database = database;
    file = database.directory().resolve(FILE_NAME);
    writer = new SstFileWriter(database.options().tableFile, database.options().table);
  }

  /** The Java binding lacks this function, but its library exports the C API. */
  @SuppressWarnings("restricted")
  private static MethodHandle findDeleteRange() {
    return Linker.nativeLinker()
        .downcallHandle(
            SymbolLookup.loaderLookup().findOrThrow("rocksdb_sstfilewriter_delete_range"),
            FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS));
  }

  /** Returns a synced file with the contents of {@code buffer}, which is not empty. */
  Path writeFile(WriteBuffer buffer) throws RocksDBException {
    try {
      // After a crash during an ingestion, the name can be a second link to a live table.
      Files.deleteIfExists(file);
      writer.open(file.toString());
      buffer.writeTable(this);
      writer.finish();
      // The writer evicts the file from the page cache, where reads and compactions will need it.
      try (FileChannel channel = FileChannel.open(file)) {
        int byteCount;
        do {
          byteCount = channel.read(prepareValue(READ_BYTES));
        } while (byteCount >= 0);
      }
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + file, e);
    }
  }

  /** Returns the buffer to fill with the next record's key. */
  ByteBuffer prepareKey(int sizeBytes) {
    key = resizeBuffer(key, sizeBytes);
    return key;
  }

  /** Returns the buffer to fill with the next record's value. */
  ByteBuffer prepareValue(int sizeBytes) {
    value = resizeBuffer(value, sizeBytes);
    return value;
  }

  void addPreparedRecord() {
    try {
      writer.put(key, value);
    } catch (RocksDBException e) {
      throw database.translateFailure(e);
    }
  }

  void addDeletion(byte[] deletedKey) {
    try {
      writer.delete(deletedKey);
    } catch (RocksDBException e) {
      throw database.translateFailure(e);
    }
  }

  /** The deletion does not affect the records of this file. */
  void addRangeDeletion(byte[] start, byte[] end) {
    try (Arena arena = Arena.ofConfined()) {
      // The C API's writer is a struct whose only member points to the C++ object.
      MemorySegment handle = arena.allocateFrom(JAVA_LONG, writer.getNativeHandle());
      MemorySegment error = arena.allocate(JAVA_LONG);
      deleteRange.invokeExact(
          handle,
          arena.allocateFrom(JAVA_BYTE, start),
          (long) start.length,
          arena.allocateFrom(JAVA_BYTE, end),
          (long) end.length,
          error);
      if (error.get(JAVA_LONG, 0) != 0) {
        throw new IOException("RocksDB has rejected the range");
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot add a range deletion to " + file, e);
    }
  }

  private static ByteBuffer resizeBuffer(ByteBuffer buffer, int sizeBytes) {
    ByteBuffer resized =
        sizeBytes <= buffer.capacity() ? buffer : ByteBuffer.allocateDirect(2 * sizeBytes);
    return resized.clear().limit(sizeBytes);
  }

  @Override
  public void close() {
    writer.close();
  }
}
