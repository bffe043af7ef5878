package io.tierflow.storage.state;

import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.disk.DiskFileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Tells damage from the failures that a retry can overcome, such as a full disk. */
final class RocksFailures {
  private RocksFailures() {}

  /**
   * Returns a description of the damage that caused {@code failure}, or null if there is none. An
   * I/O error is damage if it names one of {@code requiredFiles} that is missing, or that is
   * unreadable again.
   */
  static @Nullable String findDamage(RocksDBException failure, List<Path> requiredFiles) {
    Status status = failure.getStatus();
    String message = String.valueOf(failure.getMessage());
    if (status != null && status.getCode() == Status.Code.Corruption) {
      return message;
    }
    try {
      requiredFiles.stream()
          .filter(file -> message.contains(String.valueOf(file.getFileName())))
          .forEach(DiskFileStore::requireReadable);
      return null;
    } catch (DamagedDiskException e) {
      return e.getMessage();
    }
  }

  static UncheckedIOException createIoException(RocksDBException failure) {
    return new UncheckedIOException(
        "The state store failed: " + failure.getMessage(), new IOException(failure));
  }
}
