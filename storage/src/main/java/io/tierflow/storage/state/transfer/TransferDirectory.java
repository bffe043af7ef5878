package io.tierflow.storage.state.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The temporary files of one export or import. It lies in the database's directory, so that a table
 * file moves between the two as a hard link.
 */
public record TransferDirectory(Path path) {
  private static final String PREFIX = "transfer-";
  private static final AtomicLong LAST_ID = new AtomicLong();

  /** Returns an unused name, and creates no file. */
  public static TransferDirectory allocateName(Path databaseDirectory) {
    return new TransferDirectory(databaseDirectory.resolve(PREFIX + LAST_ID.incrementAndGet()));
  }

  /** Deletes what the transfers of an earlier process have left. */
  public static void deleteAll(Path databaseDirectory) {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(databaseDirectory, PREFIX + "*")) {
      paths.forEach(path -> new TransferDirectory(path).deleteFiles());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot list " + databaseDirectory, e);
    }
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  /** Holds a {@link PortableDatabase}. */
  Path getDatabasePath() {
    return path.resolve("database");
  }

  /** Must not exist before RocksDB exports a column family to it. */
  Path getLinksPath() {
    return path.resolve("links");
  }

  /** Idempotent. */
  void deleteFiles() {
    if (!Files.exists(path)) {
      return;
    }
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete " + path, e);
    }
  }
}
