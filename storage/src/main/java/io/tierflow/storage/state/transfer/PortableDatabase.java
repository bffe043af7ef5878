package io.tierflow.storage.state.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.ExportImportFilesMetaData;
import org.rocksdb.ImportColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * A closed database that holds links to the table files of one column family. Its manifest carries
 * their levels, sequence numbers and key bounds, for which RocksDB has no other serialization.
 */
final class PortableDatabase {
  private static final byte[] COLUMN_FAMILY = "store".getBytes(US_ASCII);
  private static final Pattern FILE_NAME = Pattern.compile("CURRENT|MANIFEST-[0-9]+|[0-9]+\\.sst");

  /** The node's database already has a descriptor for each table. */
  private static final int MAX_OPEN_FILES = 20;

  private PortableDatabase() {}

  /** Whether a copy of the database needs the file {@code name}. */
  static boolean isRequiredFile(String name) {
    return FILE_NAME.matcher(name).matches();
  }

  static boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }

  /** Links the current table files of a column family into {@code directory}. */
  static ExportImportFilesMetaData linkTables(
      RocksDB db, ColumnFamilyHandle handle, TransferDirectory directory) throws RocksDBException {
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      return checkpoint.exportColumnFamily(handle, directory.getLinksPath().toString());
    }
  }

  /** Moves the linked {@code tables} into a new column family of {@code db}. */
  static ColumnFamilyHandle importTables(
      RocksDB db, ColumnFamilyDescriptor descriptor, ExportImportFilesMetaData tables)
      throws RocksDBException {
    try (ImportColumnFamilyOptions options = new ImportColumnFamilyOptions()) {
      // The Java binding adds each handle to a list that is not thread-safe.
      synchronized (db) {
        return db.createColumnFamilyWithImport(descriptor, options.setMoveFiles(true), tables);
      }
    }
  }

  static void createDatabase(
      TransferDirectory directory, ColumnFamilyOptions options, ExportImportFilesMetaData tables)
      throws RocksDBException {
    try (DBOptions databaseOptions = createOptions();
        RocksDB db =
            RocksDB.open(
                databaseOptions.setCreateIfMissing(true),
                directory.getDatabasePath().toString(),
                List.of(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options)),
                new ArrayList<>())) {
      importTables(db, new ColumnFamilyDescriptor(COLUMN_FAMILY, options), tables);
    }
  }

  /** The inverse of {@link #createDatabase}, for a copy with {@code tableCount} table files. */
  static ExportImportFilesMetaData extractTables(
      TransferDirectory directory, ColumnFamilyOptions options, int tableCount)
      throws RocksDBException, IOException {
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (DBOptions databaseOptions = createOptions();
        RocksDB db =
            RocksDB.open(
                databaseOptions,
                directory.getDatabasePath().toString(),
                List.of(
                    new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options),
                    new ColumnFamilyDescriptor(COLUMN_FAMILY, options)),
                handles)) {
      // RocksDB accepts a manifest whose end is missing.
      long listedCount = db.getColumnFamilyMetaData(handles.getLast()).fileCount();
      if (listedCount != tableCount) {
        throw new IOException(
            "The manifest lists %d of %d table files".formatted(listedCount, tableCount));
      }
      return linkTables(db, handles.getLast(), directory);
    }
  }

  /** Reads all blocks of {@code file}, and decompresses no data block. */
  static void verifyTable(Path file) throws RocksDBException {
    try (Options options = new Options();
        SstFileReader reader =
            new SstFileReader(
                options.setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true)))) {
      reader.open(file.toString());
      reader.verifyChecksum();
    }
  }

  private static DBOptions createOptions() {
    return new DBOptions()
        .setMaxOpenFiles(MAX_OPEN_FILES)
        .setMaxFileOpeningThreads(1)
        .setSkipStatsUpdateOnDbOpen(true)
        .setAllowFAllocate(false);
  }
}
