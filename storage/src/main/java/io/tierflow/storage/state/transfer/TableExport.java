package io.tierflow.storage.state.transfer;

import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.protocol.schema.StorePart;
import io.tierflow.runtime.StoreExport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.ExportImportFilesMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Reads the files of a {@link PortableDatabase}, and then the tables that the store has ingested
 * since. It holds each as a hard link, which it deletes once the file is read.
 */
public final class TableExport implements StoreExport {
  /** The exported store. */
  public interface Source {
    void flushStore();

    /** No call of {@link #addIncrement} may follow this one. Idempotent. */
    void removeExport(TableExport export);

    /** {@code table} is a link to a current or former table file of the store. */
    void onVerificationFailed(Path table, RocksDBException failure);
  }

  private final TransferDirectory directory;
  private final Source source;
  private final Queue<Path> databaseFiles = new ConcurrentLinkedQueue<>();
  private final Queue<Path> increments = new ConcurrentLinkedQueue<>();
  private @Nullable FileChannel channel;
  private int incrementCount;
  private volatile @Nullable IOException incrementFailure;

  public TableExport(TransferDirectory directory, Source source) throws IOException {
    this.directory = directory;
    this.source = source;
    Files.createDirectory(directory.path());
  }

  /** Each ingestion must either precede this call, or follow it and call {@link #addIncrement}. */
  public ExportImportFilesMetaData linkTables(RocksDB db, ColumnFamilyHandle handle)
      throws RocksDBException {
    return PortableDatabase.linkTables(db, handle, directory);
  }

  /** Call once with the result of {@link #linkTables}, before the first read. */
  public void createDatabase(ColumnFamilyOptions options, ExportImportFilesMetaData tables)
      throws RocksDBException, IOException {
    if (!TransferDirectory.listFiles(directory.getLinksPath()).isEmpty()) {
      PortableDatabase.createDatabase(directory, options, tables);
      TransferDirectory.listFiles(directory.getDatabasePath()).stream()
          .filter(file -> PortableDatabase.isRequiredFile(String.valueOf(file.getFileName())))
          .forEach(databaseFiles::add);
    }
  }

  /** Call in the order of the ingestions. It may overlap the other methods, and never fails. */
  public void addIncrement(Path table) {
    try {
      increments.add(Files.createLink(directory.path().resolve(++incrementCount + ".sst"), table));
    } catch (IOException e) {
      incrementFailure = e;
    }
  }

  @Override
  public @Nullable StorePart readPart(int maxBytes) throws IOException {
    boolean isIncrement = databaseFiles.isEmpty();
    Queue<Path> files = isIncrement ? increments : databaseFiles;
    Path file = files.peek();
    // Checked after the queue, so that no increment is read that follows a missing one.
    if (incrementFailure != null) {
      throw incrementFailure;
    }
    if (file == null) {
      return null;
    }
    if (channel == null) {
      verifyFile(file);
      channel = FileChannel.open(file);
    }
    ByteBuffer data =
        ByteBuffer.allocate((int) Math.min(maxBytes, channel.size() - channel.position()));
    channel.read(data);
    if (channel.position() == channel.size()) {
      closeChannel();
      Files.delete(files.remove());
    }
    return StorePart.newBuilder()
        .setFileName(String.valueOf(file.getFileName()))
        .setData(UnsafeByteOperations.unsafeWrap(data.array(), 0, data.position()))
        .setIsIncrement(isIncrement)
        .build();
  }

  /** Only the receiver would find damage otherwise, and each retry would send it again. */
  private void verifyFile(Path file) throws IOException {
    try {
      if (PortableDatabase.isTable(file)) {
        PortableDatabase.verifyTable(file);
      }
    } catch (RocksDBException e) {
      source.onVerificationFailed(file, e);
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void finishIncrements() {
    source.flushStore();
    source.removeExport(this);
  }

  private void closeChannel() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  @Override
  public void close() {
    source.removeExport(this);
    try {
      closeChannel();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    directory.deleteFiles();
  }
}
