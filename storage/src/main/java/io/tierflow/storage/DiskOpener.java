package io.tierflow.storage;

import static io.tierflow.storage.DiskFileStore.callIo;

import io.tierflow.runtime.FileStore;
import io.tierflow.storage.log.WriteAheadLog;
import io.tierflow.storage.state.RocksStateStorage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Recovers the {@code disk} sub-directory, or quarantines it and initialises a new one. */
record DiskOpener(
    Path root,
    int nodeId,
    StorageSettings settings,
    BiFunction<FileStore, Long, WriteAheadLog> logOpener) {
  private static final Logger LOG = LoggerFactory.getLogger(DiskOpener.class);
  private static final String DISK = "disk";
  private static final String LOG_FILES = "log";
  private static final String STATE = "state";
  private static final String METADATA = "metadata";

  record Disk(WriteAheadLog log, RocksStateStorage state, FileStore metadata) {}

  Disk openDisk() {
    Path directory = root.resolve(DISK);
    if (Files.exists(directory)) {
      try {
        return recoverDisk(directory);
      } catch (DamagedDiskException e) {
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
    Disk disk =
        openParts(
            directory,
            identity,
            RocksStateStorage.create(directory.resolve(STATE), settings.state()));
    identity.write(files);
    return disk;
  }

  private Disk recoverDisk(Path directory) {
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
    if (!WriteAheadLog.exists(new DiskFileStore(directory.resolve(LOG_FILES)))) {
      throw new DamagedDiskException("The write-ahead log is missing");
    }
    if (!Files.isDirectory(directory.resolve(METADATA))) {
      throw new DamagedDiskException("The metadata directory is missing");
    }
    identity.migrateDirectory(new DiskFileStore(directory));
    return openParts(
        directory, identity, RocksStateStorage.open(directory.resolve(STATE), settings.state()));
  }

  private Disk openParts(Path directory, DiskIdentity identity, RocksStateStorage state) {
    try {
      FileStore metadata = new DiskFileStore(directory.resolve(METADATA));
      FileStore logFiles = new DiskFileStore(directory.resolve(LOG_FILES));
      return new Disk(logOpener.apply(logFiles, identity.diskId()), state, metadata);
    } catch (RuntimeException e) {
      state.close();
      throw e;
    }
  }

  private Path quarantineDisk(Path directory) {
    Path quarantine = root.resolve("quarantine");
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
