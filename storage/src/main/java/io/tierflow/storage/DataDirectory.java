package io.tierflow.storage;

import static io.tierflow.storage.disk.DiskFileStore.callIo;
import static io.tierflow.storage.disk.DiskFileStore.runIo;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.runtime.StateStorage;
import io.tierflow.storage.DiskOpener.Disk;
import io.tierflow.storage.disk.DiskFileStore;
import io.tierflow.storage.log.WriteAheadLog;
import io.tierflow.storage.state.LoopReadCounts;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node stores. The log, the state and the metadata are valid only together, so
 * they share one sub-directory, which is quarantined as a whole if a start finds damage that is not
 * confined to the state of single groups.
 */
public final class DataDirectory implements AutoCloseable {

  private final Path root;
  private final FileChannel lockFile;
  private final @Nullable TokenFile tokenFile;
  private final Disk disk;
  private final DiskVerifier verifier;

  private DataDirectory(
      Path root,
      FileChannel lockFile,
      @Nullable TokenFile tokenFile,
      Disk disk,
      StorageSettings settings) {
    this.root = root;
    this.lockFile = lockFile;
    this.tokenFile = tokenFile;
    this.disk = disk;
    verifier =
        new DiskVerifier(
            () ->
                Stream.concat(
                        disk.log().listVerificationTasks().stream(),
                        disk.state().listVerificationTasks().stream())
                    .toList(),
            settings.verifyBytesPerSecond());
  }

  /**
   * Locks and recovers {@code root}, or initialises it. Blocks. The executors are those of {@link
   * WriteAheadLog#open}.
   *
   * @throws DataDirectoryException if it is locked, has another node id, or is damaged and holds
   *     the only replica of a group
   */
  public static DataDirectory open(
      Path root,
      int nodeId,
      StorageSettings settings,
      SoleReplicas.Finder soleReplicaFinder,
      Executor logWriter,
      Executor readPool,
      Executor backgroundPool) {
    new DiskFileStore(root).syncDirectory();
    Path lockPath = root.resolve("lock");
    FileChannel lockFile =
        callIo("open", lockPath, () -> FileChannel.open(lockPath, CREATE, WRITE));
    TokenFile tokenFile = null;
    try {
      acquireLock(root, lockFile);
      if (settings.tokenDirectory() != null) {
        tokenFile =
            TokenFile.tryOpen(settings.tokenDirectory(), root, DiskOpener.getProcessIdPath(root));
      }
      FreshnessToken token =
          tokenFile == null ? FreshnessToken.createVolatile() : tokenFile.getToken();
      DiskOpener opener =
          new DiskOpener(
              root,
              nodeId,
              settings,
              soleReplicaFinder,
              token,
              log -> WriteAheadLog.open(log, logWriter, readPool, backgroundPool, token));
      DataDirectory directory =
          new DataDirectory(root, lockFile, tokenFile, opener.openDisk(), settings);
      if (tokenFile != null) {
        tokenFile.writeLabel();
      }
      DiskSpace diskSpace = directory.getStateStorage().getDiskSpace();
      directory.getLogStorage().limitToDiskSpace(diskSpace::getSpareBytes);
      return directory;
    } catch (RuntimeException e) {
      if (tokenFile != null) {
        tokenFile.close();
      }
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

  /** Blocks. See {@link DiskIdentity#raiseVersion}. */
  public synchronized void raiseVersion(int featureLevel) {
    FileStore files = new DiskFileStore(root.resolve(DiskOpener.DISK));
    DiskIdentity.read(files).raiseVersion(files, featureLevel);
    disk.log().raiseVersion(featureLevel);
    disk.state().raiseVersion(featureLevel);
  }

  /** Whether it holds a damaged disk, and so has belonged to a cluster. Blocks. */
  public boolean hasQuarantinedDisk() {
    return DiskOpener.hasQuarantinedDisk(root);
  }

  public long getUsableBytes() {
    return disk.metadata().getUsableBytes();
  }

  public long getTotalBytes() {
    return disk.metadata().getTotalBytes();
  }

  /** Describes the damage that is not yet repaired. Does not block. */
  public List<String> listDamages() {
    return Stream.concat(
            Stream.ofNullable(disk.log().getDamage()), disk.state().listDamages().stream())
        .toList();
  }

  /** Returns how many damaged stores and log segments this process has found. */
  public long getDamageCount() {
    return disk.log().getDamageCount() + disk.state().getDamageCount();
  }

  public long getVerifiedBytes() {
    return verifier.getVerifiedBytes();
  }

  public LoopReadCounts getLoopReadCounts() {
    return disk.state().getLoopReadCounts();
  }

  /** Returns the size of the filters and indexes of all tables. */
  public long getTableMetadataBytes() {
    return disk.state().getTableMetadataBytes();
  }

  /** Call after the executors have terminated. */
  @Override
  public void close() {
    verifier.close();
    disk.log().close();
    disk.state().close();
    if (tokenFile != null) {
      tokenFile.close();
    }
    runIo("unlock", root, lockFile::close);
  }
}
