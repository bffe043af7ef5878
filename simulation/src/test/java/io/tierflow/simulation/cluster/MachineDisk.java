package io.tierflow.simulation.cluster;

import io.tierflow.node.replica.NodeDisk;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.runtime.testing.SimulatedFileStore;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.runtime.testing.SimulatedStateStorage;
import io.tierflow.simulation.invariant.Violation;
import io.tierflow.storage.DiskIdentity;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.log.LogSettings;
import io.tierflow.storage.log.RecoveredLog;
import io.tierflow.storage.log.WriteAheadLog;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The data directory of one machine. It opens like the product's, which needs real files. */
public final class MachineDisk {
  /** The space for the stores, unless a test or a fault reduces it. */
  public static final long CAPACITY_BYTES = 4L << 30;

  public static final long MIN_FREE_BYTES = 256 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(MachineDisk.class);

  private final RandomGenerator random;
  private final SimulatedFileStore identityFiles;
  private final SimulatedFileStore logFiles;
  private final SimulatedFileStore metadataFiles;
  private final SimulatedStateStorage state;

  /** The machine's tmpfs, which no copy or restore of the disk includes. */
  private final MemorySegment tokenMemory = FreshnessToken.allocateMemory();

  private long tokenLocationId = 1;
  private long moveCount;
  private boolean damageInjected;
  private boolean isRestored;
  private boolean hasQuarantinedDisk;

  MachineDisk(RandomGenerator random) {
    this.random = random;
    identityFiles = new SimulatedFileStore(random);
    logFiles = new SimulatedFileStore(random);
    metadataFiles = new SimulatedFileStore(random);
    state = new SimulatedStateStorage(random);
  }

  public SimulatedFileStore getLogFiles() {
    return logFiles;
  }

  public SimulatedFileStore getMetadataFiles() {
    return metadataFiles;
  }

  public SimulatedStateStorage getState() {
    return state;
  }

  /** Returns the file stores that a running node writes. */
  public List<SimulatedFileStore> getFileStores() {
    return List.of(logFiles, metadataFiles);
  }

  /** Without this call, recovery must find the disk intact, whatever crashes have happened. */
  public void expectDamage() {
    damageInjected = true;
  }

  public void markAsQuarantined() {
    hasQuarantinedDisk = true;
  }

  public MachineDisk createCopy() {
    MachineDisk copy = new MachineDisk(random);
    copy.restoreFrom(this);
    copy.state.simulateCrash();
    return copy;
  }

  public void restoreFrom(MachineDisk backup) {
    identityFiles.restoreFrom(backup.identityFiles);
    logFiles.restoreFrom(backup.logFiles);
    metadataFiles.restoreFrom(backup.metadataFiles);
    state.restoreFrom(backup.state);
    damageInjected = backup.damageInjected;
    isRestored = true;
  }

  public void discardToken() {
    tokenMemory.fill((byte) 0);
  }

  /**
   * The stopped node continues on another machine, with this disk and without a token. The result
   * is a snapshot of the disk, together with the token that stays on the first machine.
   */
  public MachineDisk moveToOtherMachine() {
    MachineDisk snapshot = createCopy();
    snapshot.tokenMemory.copyFrom(tokenMemory);
    snapshot.tokenLocationId = tokenLocationId;
    tokenLocationId = 1 + ++moveCount;
    discardToken();
    return snapshot;
  }

  /** The disk stays as it is. Use each result of {@link #moveToOtherMachine} once. */
  public void returnToMachine(MachineDisk snapshot) {
    tokenMemory.copyFrom(snapshot.tokenMemory);
    tokenLocationId = snapshot.tokenLocationId;
  }

  public boolean hasMoved() {
    return moveCount > 0;
  }

  /** Whether a restore or injected damage may have removed synced data. */
  public boolean mayHaveLostWrites() {
    return isRestored || damageInjected;
  }

  public void wipe() {
    identityFiles.wipeFiles();
    getFileStores().forEach(SimulatedFileStore::wipeFiles);
    state.wipeStores();
    damageInjected = false;
    isRestored = false;
  }

  /** A kill leaves the page cache intact, but not the key-value stores' unflushed writes. */
  void applyTermination(Termination termination) {
    state.simulateCrash();
    if (termination != Termination.KILL) {
      discardToken();
    }
    getFileStores()
        .forEach(
            termination == Termination.KILL
                ? SimulatedFileStore::cancelCrash
                : SimulatedFileStore::losePower);
  }

  /** Recovers the disk. An empty or damaged one is initialised with a new id. */
  NodeDisk openDisk(SimulatedProcess process, LogSettings settings) {
    if (!identityFiles.listFiles().isEmpty()) {
      try {
        if (!WriteAheadLog.exists(logFiles)) {
          throw new DamagedDiskException("The write-ahead log is missing");
        }
        return openParts(process, settings, DiskIdentity.read(identityFiles));
      } catch (DamagedDiskException exception) {
        Violation.require(damageInjected, "a crash does not damage a disk", exception::getMessage);
        LOG.info("The disk is quarantined: {}", exception.getMessage());
      }
    }
    wipe();
    DiskIdentity identity = DiskIdentity.generate(process.getNodeId(), random);
    NodeDisk disk = openParts(process, settings, identity);
    identity.write(identityFiles);
    return disk;
  }

  private NodeDisk openParts(
      SimulatedProcess process, LogSettings settings, DiskIdentity identity) {
    WriteAheadLog log =
        WriteAheadLog.open(
            RecoveredLog.recoverLog(logFiles, settings, identity.diskId(), Runnable::run),
            process.createSerialExecutor(),
            process.createConcurrentExecutor(),
            process.createConcurrentExecutor(),
            new FreshnessToken(tokenMemory, tokenLocationId, random));
    return new NodeDisk(log, state, metadataFiles, hasQuarantinedDisk);
  }
}
