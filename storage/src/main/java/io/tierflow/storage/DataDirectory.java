package io.tierflow.storage;

import static io.tierflow.storage.DiskFileStore.callIo;
import static io.tierflow.storage.DiskFileStore.runIo;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.StateStorage;
import io.tierflow.storage.log.WriteAheadLog;
import io.tierflow.storage.state.RocksStateStorage;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything that one node stores. The log, the state and the metadata are valid only together, so
 * they share one sub-directory, which is quarantined as a whole if any part is damaged.
 */
public final class DataDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private final Path root;
  private final FileChannel lockFile;
  private final Disk disk;

  private record Disk(WriteAheadLog log, RocksStateStorage state, FileStore metadata) {}

  private DataDirectory(Path root, FileChannel lockFile, Disk disk) {
    this.root = root;
    this.lockFile = lockFile;
    this.disk = disk;
  }

  /**
   * Locks and recovers {@code root}, or initialises it. Blocks. The executors are those of {@link
   * WriteAheadLog#open}.
   *
   * @throws DataDirectoryException if it is locked, or has another node id or format version
   */
  public static DataDirectory open(
      Path root,
      int nodeId,
      StorageSettings settings,
      Executor logWriter,
      Executor readPool,
      Executor backgroundPool) {
    new DiskFileStore(root).syncDirectory();
    Path lockPath = root.resolve("lock");
    FileChannel lockFile =
        callIo("open", lockPath, () -> FileChannel.open(lockPath, CREATE, WRITE));
    try {
      acquireLock(root, lockFile);
      // The default is a new temporary file for each start, which a killed process leaves behind.
      runIo(
          "extract the RocksDB library to",
          root,
          () -> NativeLibraryLoader.getInstance().loadLibrary(root.toAbsolutePath().toString()));
      DiskOpener opener =
          new DiskOpener(
              root,
              nodeId,
              settings,
              (files, diskId) ->
                  WriteAheadLog.open(
                      files, logWriter, readPool, backgroundPool, settings.log(), diskId));
      return new DataDirectory(root, lockFile, opener.openDisk());
    } catch (RuntimeException e) {
      runIo("close", lockPath, lockFile::close);
      throw e;
    }
  }

  private static void acquireLock(Path root, FileChannel lockFile) {
    boolean acquired;
    try {
      acquired = callIo("lock", root, () -> lockFile.tryLock() != null);
    } catch (OverlappingFileLockException e) {
      acquired = false;
    }
    if (!acquired) {
      throw new DataDirectoryException(
          "The data directory " + root + " is locked by another running node");
    }
  }

  public WriteAheadLog getLogStorage() {
    return disk.log();
  }

  public StateStorage getStateStorage() {
    return disk.state();
  }

  /** Returns the directory for the node's copy of the cluster metadata. */
  public FileStore getMetadataFiles() {
    return disk.metadata();
  }

  public long getUsableBytes() {
    return disk.metadata().getUsableBytes();
  }

  public long getTotalBytes() {
    return disk.metadata().getTotalBytes();
  }

  /** Call after the executors have terminated. */
  @Override
  public void close() {
    disk.log().close();
    disk.state().close();
    runIo("unlock", root, lockFile::close);
  }

  private record DiskOpener(
      Path root,
      int nodeId,
      StorageSettings settings,
      BiFunction<FileStore, Long, WriteAheadLog> logOpener) {
    private static final String DISK = "disk";
    private static final String LOG_FILES = "log";
    private static final String STATE = "state";
    private static final String METADATA = "metadata";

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
}
