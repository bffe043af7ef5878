package io.tierflow.storage;

import static io.tierflow.storage.disk.DiskFileStore.callIo;

import io.tierflow.protocol.FeatureLevels;
import io.tierflow.runtime.ConcurrentTask;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.disk.DiskFileStore;
import io.tierflow.storage.log.RecoveredLog;
import io.tierflow.storage.log.WriteAheadLog;
import io.tierflow.storage.state.DatabaseOpener;
import io.tierflow.storage.state.RocksStateStorage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the {@code disk} sub-directory. If it is damaged as a whole, this quarantines it and
 * initialises a new one, unless it holds the only replica of a group.
 */
record DiskOpener(
    Path root,
    int nodeId,
    StorageSettings settings,
    SoleReplicas.Finder soleReplicaFinder,
    FreshnessToken token,
    Function<RecoveredLog, WriteAheadLog> logOpener) {
  private static final Logger LOG = LoggerFactory.getLogger(DiskOpener.class);
  private static final int FIRST_VERSION_WITH_TOKEN = 4;
  static final String DISK = "disk";
  private static final String LOG_FILES = "log";
  private static final String QUARANTINE = "quarantine";
  private static final String STATE = "state";
  private static final String METADATA = "metadata";

  record Disk(WriteAheadLog log, RocksStateStorage state, FileStore metadata) {}

  static Path getProcessIdPath(Path root) {
    return root.resolve(DISK, LOG_FILES, WriteAheadLog.PROCESS_ID_FILE_NAME);
  }

  static boolean hasQuarantinedDisk(Path root) {
    return !listFiles(root.resolve(QUARANTINE)).isEmpty();
  }

  Disk openDisk() {
    Path directory = root.resolve(DISK);
    if (isPartlyInitialised(directory)) {
      Stream.of(STATE, METADATA, LOG_FILES)
          .map(directory::resolve)
          .filter(Files::exists)
          .forEach(DiskOpener::deletePart);
    } else if (Files.exists(directory)) {
      SoleReplicas soleReplicas = findSoleReplicas(directory);
      try {
        return recoverDisk(directory, soleReplicas);
      } catch (DamagedDiskException e) {
        if (!soleReplicas.isEmpty() && hasStoredData(directory)) {
          throw new DataDirectoryException(
              """
              The data in %s is damaged: %s. This node holds the only replica of %s, so it does \
              not start. Restore the data directory from a copy. To give up that data and start \
              with an empty disk, move %s elsewhere.\
              """
                  .formatted(directory, e.getMessage(), soleReplicas.description(), directory));
        }
        Path target = quarantineDisk(directory);
        LOG.error(
            "The data in {} is damaged and was moved to {}. The node continues with an"
                + " empty disk and copies its replicas from other nodes.",
            directory,
            target,
            e);
      }
    }
    DiskIdentity identity = DiskIdentity.generate(nodeId, new SecureRandom());
    FileStore files = new DiskFileStore(directory);
    identity.stageFile(files);
    loadRocksLibrary();
    Disk disk =
        openParts(
            directory,
            () -> recoverLog(directory, identity, Runnable::run),
            RocksStateStorage.create(directory.resolve(STATE), settings.state()));
    DiskIdentity.commitFile(files);
    return disk;
  }

  /** Such a disk has never been in use, so it is not damaged and has nothing to quarantine. */
  private static boolean isPartlyInitialised(Path directory) {
    String[] names = directory.toFile().list();
    return names != null
        && (names.length == 0 || DiskIdentity.isOnlyStaged(new DiskFileStore(directory)))
        && !hasStoredData(directory);
  }

  private static void deletePart(Path part) {
    DiskFileStore.runIo(
        "delete",
        part,
        () -> {
          try (Stream<Path> paths = Files.walk(part)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
              Files.delete(path);
            }
          }
        });
  }

  /** The log has its own record, because the metadata may be the damaged part. */
  private SoleReplicas findSoleReplicas(Path directory) {
    SoleReplicas found = soleReplicaFinder.findSoleReplicas(findMetadata(directory));
    Path logDirectory = directory.resolve(LOG_FILES);
    return found.isEmpty()
            && Files.isDirectory(logDirectory)
            && WriteAheadLog.hasSoleReplica(new DiskFileStore(logDirectory))
        ? SoleReplicas.ALL
        : found;
  }

  private Disk recoverDisk(Path directory, SoleReplicas soleReplicas) {
    DiskIdentity identity = DiskIdentity.read(new DiskFileStore(directory));
    if (identity.nodeId() != nodeId) {
      throw new DataDirectoryException(
          "The data directory "
              + root
              + " belongs to node "
              + identity.nodeId()
              + ", but this node's id is "
              + nodeId);
    }
    Path logDirectory = directory.resolve(LOG_FILES);
    if (!Files.isDirectory(logDirectory)
        || !WriteAheadLog.exists(new DiskFileStore(logDirectory))) {
      throw new DamagedDiskException("The write-ahead log is missing");
    }
    requireMetadata(directory);
    try (ExecutorService pool =
        Executors.newCachedThreadPool(Thread.ofPlatform().name("recovery-", 0).factory())) {
      ConcurrentTask<RecoveredLog> log =
          ConcurrentTask.startTask(() -> recoverLog(directory, identity, pool), pool);
      try {
        return recoverParts(directory, identity, soleReplicas, log::getResult);
      } catch (RuntimeException e) {
        log.discardResult(RecoveredLog::closeFiles);
        throw e;
      }
    }
  }

  private RecoveredLog recoverLog(Path directory, DiskIdentity identity, Executor scanPool) {
    FileStore files = new DiskFileStore(directory.resolve(LOG_FILES));
    return RecoveredLog.recoverLog(files, settings.log(), identity.diskId(), scanPool);
  }

  /** The default is a new temporary file for each start, which a killed process leaves behind. */
  private void loadRocksLibrary() {
    DiskFileStore.runIo(
        "extract the RocksDB library to",
        root,
        () -> NativeLibraryLoader.getInstance().loadLibrary(root.toAbsolutePath().toString()));
  }

  private Disk recoverParts(
      Path directory,
      DiskIdentity identity,
      SoleReplicas soleReplicas,
      Supplier<RecoveredLog> log) {
    loadRocksLibrary();
    if (!soleReplicas.isEmpty()) {
      // Opening either part writes to it, so both are checked first.
      DatabaseOpener.checkDatabase(
          directory.resolve(STATE),
          settings.state(),
          soleReplicas.includesGroup(),
          log.get().getBaseIndexesByGroupId());
    }
    if (DiskIdentity.readVersion(new DiskFileStore(directory)) < FIRST_VERSION_WITH_TOKEN) {
      token.forgetEarlierProcesses();
    }
    identity.raiseVersion(new DiskFileStore(directory), FeatureLevels.SUPPORTED.getMin());
    return openParts(
        directory, log, RocksStateStorage.open(directory.resolve(STATE), settings.state()));
  }

  private static FileStore requireMetadata(Path directory) {
    Path metadataDirectory = directory.resolve(METADATA);
    if (!Files.isDirectory(metadataDirectory)) {
      throw new DamagedDiskException("The metadata directory is missing");
    }
    FileStore files = new DiskFileStore(metadataDirectory);
    files
        .listFiles()
        .forEach(name -> DiskFileStore.requireReadable(metadataDirectory.resolve(name)));
    return files;
  }

  private static Optional<FileStore> findMetadata(Path directory) {
    try {
      return Optional.of(requireMetadata(directory));
    } catch (DamagedDiskException e) {
      return Optional.empty();
    }
  }

  /** False if a crash interrupted the initialisation, which ends with the identity. */
  private static boolean hasStoredData(Path directory) {
    Path identity = directory.resolve("identity");
    return identity.toFile().length() > 0
        || !listFiles(directory.resolve(METADATA)).isEmpty()
        || listFiles(directory.resolve(STATE)).stream().anyMatch(name -> name.endsWith(".sst"));
  }

  private static List<String> listFiles(Path directory) {
    return Files.isDirectory(directory) ? new DiskFileStore(directory).listFiles() : List.of();
  }

  private Disk openParts(Path directory, Supplier<RecoveredLog> log, RocksStateStorage state) {
    try {
      FileStore metadata = new DiskFileStore(directory.resolve(METADATA));
      return new Disk(logOpener.apply(log.get()), state, metadata);
    } catch (RuntimeException e) {
      state.close();
      throw e;
    }
  }

  private Path quarantineDisk(Path directory) {
    Path quarantine = root.resolve(QUARANTINE);
    FileStore quarantineFiles = new DiskFileStore(quarantine);
    int number = 1;
    while (Files.exists(quarantine.resolve(DISK + "-" + number))) {
      number++;
    }
    Path target = quarantine.resolve(DISK + "-" + number);
    callIo("quarantine", directory, () -> Files.move(directory, target));
    quarantineFiles.syncDirectory();
    new DiskFileStore(root).syncDirectory();
    return target;
  }
}
