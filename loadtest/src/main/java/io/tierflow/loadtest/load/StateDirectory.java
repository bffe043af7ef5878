package io.tierflow.loadtest.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierflow.loadtest.workload.ProcessModels;
import io.tierflow.loadtest.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * A population that outlasts a run: {@code population.json} with what all its runs must share, and
 * one {@link InstanceTable} per lane. It is locked while it is open.
 */
public final class StateDirectory implements AutoCloseable {
  private static final int FORMAT_VERSION = 2;
  private static final String HEADER_FILE = "population.json";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** {@code id} is the prefix of the shipments' names. */
  public record Header(
      int version,
      String id,
      Workload workload,
      long seed,
      String shard,
      int threadCount,
      int population) {}

  private final Path directory;
  private final FileChannel lockChannel;
  private final String populationId;
  private final int version;

  /** Opens the directory, and creates it with {@code newId} if it holds no population. */
  StateDirectory(Path directory, LoadSettings settings, String newId) throws IOException {
    this.directory = Files.createDirectories(directory);
    Optional<Header> saved = readHeader(directory);
    populationId = saved.map(Header::id).orElse(newId);
    version = saved.map(Header::version).orElse(FORMAT_VERSION);
    lockChannel =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lockChannel.close();
      throw new IOException("--state " + directory + " is in use by another run");
    }
    Header header =
        new Header(
            version,
            populationId,
            settings.workload(),
            settings.seed(),
            settings.shard(),
            settings.threadCount(),
            settings.population());
    Path temporaryFile = directory.resolve(HEADER_FILE + ".tmp");
    JSON.writeValue(temporaryFile.toFile(), header);
    Files.move(temporaryFile, directory.resolve(HEADER_FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  private boolean tryLock() throws IOException {
    try {
      return lockChannel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Returns nothing if {@code directory} holds no population. */
  public static Optional<Header> readHeader(Path directory) throws IOException {
    Path file = directory.resolve(HEADER_FILE);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    Header header = JSON.readValue(file.toFile(), Header.class);
    if (header.version() < 1 || header.version() > FORMAT_VERSION) {
      throw new IOException(
          "%s has version %d, expected 1 to %d".formatted(file, header.version(), FORMAT_VERSION));
    }
    return Optional.of(header);
  }

  String getPopulationId() {
    return populationId;
  }

  /** The instances of a population of version 1 wait for names without a prefix. */
  String getNamePrefix() {
    return version == 1 ? "" : ProcessModels.DEFAULT_PREFIX;
  }

  Path getTableFile(int lane) {
    return directory.resolve("lane-" + lane + ".table");
  }

  @Override
  public void close() {
    try {
      lockChannel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
