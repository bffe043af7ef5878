package io.tierflow.storage.state.transfer;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tierflow.protocol.schema.StorePart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ExportImportFilesMetaData;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Writes the files of a {@link TableExport}, and turns them into a column family. */
public final class ReceivedTables implements AutoCloseable {
  private final TransferDirectory directory;
  private final List<Path> increments = new ArrayList<>();
  private int databaseTableCount;
  private long sizeBytes;
  private @Nullable OpenFile openFile;

  private record OpenFile(Path path, FileChannel channel) {}

  public ReceivedTables(TransferDirectory directory) {
    this.directory = directory;
  }

  /** Returns the size of all parts so far. */
  public long writePart(StorePart part) throws IOException {
    if (!PortableDatabase.isRequiredFile(part.getFileName())) {
      throw new IOException("The file_name '%s' is invalid".formatted(part.getFileName()));
    }
    Path parent = part.getIsIncrement() ? directory.path() : directory.getDatabasePath();
    Path path = parent.resolve(part.getFileName());
    OpenFile file = openFile;
    if (file == null || !file.path.equals(path)) {
      finishFile();
      Files.createDirectories(parent);
      file = new OpenFile(path, FileChannel.open(path, CREATE_NEW, WRITE));
      openFile = file;
      if (part.getIsIncrement()) {
        increments.add(path);
      } else if (PortableDatabase.isTable(path)) {
        databaseTableCount++;
      }
    }
    for (ByteBuffer data = part.getData().asReadOnlyByteBuffer(); data.hasRemaining(); ) {
      sizeBytes += file.channel.write(data);
    }
    return sizeBytes;
  }

  /** An import syncs no file that it links. */
  private void finishFile() throws IOException {
    OpenFile file = openFile;
    if (file == null) {
      return;
    }
    openFile = null;
    try (FileChannel channel = file.channel) {
      channel.force(false);
      if (PortableDatabase.isTable(file.path)) {
        PortableDatabase.verifyTable(file.path);
      }
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Call after the last part. Returns a durable column family, and leaves none if it fails. */
  public ColumnFamilyHandle createColumnFamily(
      RocksDB db, ColumnFamilyDescriptor descriptor, IngestExternalFileOptions ingestion)
      throws IOException {
    finishFile();
    try {
      ColumnFamilyHandle handle = importDatabase(db, descriptor);
      try {
        for (Path increment : increments) {
          db.ingestExternalFile(handle, List.of(increment.toString()), ingestion);
        }
      } catch (RocksDBException e) {
        try {
          db.dropColumnFamily(handle);
        } finally {
          ColumnFamilyHandles.closeHandle(db, handle);
        }
        throw e;
      }
      return handle;
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private ColumnFamilyHandle importDatabase(RocksDB db, ColumnFamilyDescriptor descriptor)
      throws RocksDBException, IOException {
    if (!Files.exists(directory.getDatabasePath())) {
      synchronized (db) {
        return db.createColumnFamily(descriptor);
      }
    }
    try (ExportImportFilesMetaData tables =
        PortableDatabase.extractTables(directory, descriptor.getOptions(), databaseTableCount)) {
      return PortableDatabase.importTables(db, descriptor, tables);
    }
  }

  /** Deletes the files. The column family keeps its own links. */
  @Override
  public void close() {
    try {
      if (openFile != null) {
        openFile.channel.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    directory.deleteFiles();
  }
}
