package io.tierflow.storage.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;

/** Writes one table file at a time, from records in ascending key order. */
final class TableWriter implements AutoCloseable {
  private static final String FILE_NAME = "flush.tmp";

  private final Path file;
  private final NativeTableWriter writer;
  private ByteBuffer key = ByteBuffer.allocateDirect(1024);
  private ByteBuffer value = ByteBuffer.allocateDirect(1024);

  TableWriter(RocksDatabase database) {
    file = database.directory().resolve(FILE_NAME);
    writer = new NativeTableWriter(database.options().tableFile, database.options().table);
  }

  /** Returns a synced file with the contents of {@code buffer}, which is not empty. */
  Path writeFile(WriteBuffer buffer) throws RocksDBException {
    try {
      // After a crash during an ingestion, the name can be a second link to a live table.
      Files.deleteIfExists(file);
      writer.open(file.toString());
      buffer.writeTable(this);
      writer.finish();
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
      throw RocksFailures.createIoException(e);
    }
  }

  void addDeletion(byte[] deletedKey) {
    try {
      writer.delete(deletedKey);
    } catch (RocksDBException e) {
      throw RocksFailures.createIoException(e);
    }
  }

  /** The deletion does not affect the records of this file. */
  void addRangeDeletion(byte[] start, byte[] end) {
    writer.addRangeDeletion(start, end);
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
