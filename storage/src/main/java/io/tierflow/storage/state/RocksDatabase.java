package io.tierflow.storage.state;

import io.tierflow.runtime.FileStore;
import io.tierflow.storage.DamagedDiskException;
import io.tierflow.storage.DiskFileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** An open database, as its stores share it. */
record RocksDatabase(RocksDB db, RocksOptions options, Path directory) {
  /** Opening reads few blocks, so it would not find a corrupt one again without this file. */
  static final String CORRUPTION_MARKER = "CORRUPTED";

  /** A missing temporary or diagnostic file loses no data. */
  private static final Pattern MISSING_DATA_FILE =
      Pattern.compile("/(\\d+\\.sst|MANIFEST-\\d+|CURRENT): No such file");

  /** Returns false after a failed compaction, since waiting would not end. */
  boolean isCompactionBehind() {
    try {
      return db.getLongProperty("rocksdb.is-write-stopped") != 0
          && db.getLongProperty("rocksdb.background-errors") == 0;
    } catch (RocksDBException e) {
      throw translateFailure(e);
    }
  }

  RuntimeException translateFailure(RocksDBException failure) {
    return translateFailure(directory, failure);
  }

  static RuntimeException translateFailure(Path directory, RocksDBException failure) {
    String message = "The state store in " + directory + " failed: " + failure.getMessage();
    Status status = failure.getStatus();
    // The Java binding has no subcode for a missing file.
    if (status == null
        || !(status.getCode() == Status.Code.Corruption
            || MISSING_DATA_FILE.matcher(message).find())) {
      return new UncheckedIOException(message, new IOException(failure));
    }
    DamagedDiskException damage = new DamagedDiskException(message, failure);
    try {
      FileStore files = new DiskFileStore(directory);
      files.openFile(CORRUPTION_MARKER).close();
      files.syncDirectory();
    } catch (UncheckedIOException e) {
      damage.addSuppressed(e);
    }
    return damage;
  }
}
