package io.tierflow.storage.state;

import io.tierflow.protocol.schema.StorePart;
import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.StateStorage;
import io.tierflow.runtime.StoreImport;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.disk.DiskFileStore;
import io.tierflow.storage.disk.PageCache;
import io.tierflow.storage.disk.VerificationTask;
import io.tierflow.storage.state.DatabaseOpener.OpenedDatabase;
import io.tierflow.storage.state.transfer.ReceivedTables;
import io.tierflow.storage.state.transfer.TransferDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One RocksDB per node, with one column family per group and generation. A group's lowest
 * generation is its current store and a higher one is staging, so dropping the lowest, which is one
 * synced manifest write, promotes the staging store atomically.
 */
public final class RocksStateStorage implements StateStorage, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RocksStateStorage.class);
  private static final int BLOCK_COMPRESSION_LEVEL = 5;

  private final RocksDatabase database;
  private final DiskSpace diskSpace;
  private final FlushScheduler scheduler;
  private final StateMaintenance maintenance;
  private final Map<Integer, GroupStores> groups = new ConcurrentHashMap<>();

  /** Only {@link #close} takes the write lock. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private boolean closed;

  RocksStateStorage(OpenedDatabase opened, Volume volume) {
    database = opened.database();
    TransferDirectory.deleteAll(database.directory());
    CompactionJob.deleteOutputs(database.directory());
    if (!PageCache.supportsNonBlockingReads(database.directory().resolve("CURRENT"))) {
      LOG.warn(
          "The file system of {} has no non-blocking reads, so each read of a table waits for a thread pool. ext4 and XFS are faster",
          database.directory());
    }
    diskSpace =
        new DiskSpace(
            volume.usableBytes(),
            database.mergeOutputBytes()::get,
            database.options().minFreeDiskBytes);
    scheduler = new FlushScheduler(database, volume);
    opened
        .handles()
        .forEach((name, handle) ->
            groups
                .computeIfAbsent(name.groupId(), GroupStores::new)
                .recoverStore(name.generation(), openColumnFamily(name, handle)));
    maintenance = new StateMaintenance(database, diskSpace, volume, scheduler);
  }

  /** Creates an empty database in {@code directory}. */
  public static RocksStateStorage create(Path directory, StateSettings settings) {
    return new RocksStateStorage(
        DatabaseOpener.createDatabase(directory, new RocksOptions(settings, true)),
        Volume.ofDirectory(directory));
  }

  /**
   * A damaged table does not prevent this; its store reports it.
   *
   * @throws DamagedDiskException if the database is missing, or its manifest is damaged
   */
  public static RocksStateStorage open(Path directory, StateSettings settings) {
    return new RocksStateStorage(
        DatabaseOpener.openDatabase(
            directory, new RocksOptions(settings, DatabaseOpener.hasMostlyDirectTables(directory))),
        Volume.ofDirectory(directory));
  }

  /**
   * Call with the directory's version. The previous release reads compressed blocks only through
   * RocksDB, which is slower, and would expand them in its compactions.
   */
  public void raiseVersion(int featureLevel) {
    if (featureLevel >= BLOCK_COMPRESSION_LEVEL) {
      database.compressesBlocks().set(true);
    }
  }

  /** Returns one task for each table file, which verifies its checksums and reports damage. */
  public List<VerificationTask> listVerificationTasks() {
    return scheduler.getStores().stream()
        .map(BufferedStore::getTables)
        .filter(tables -> tables.getDamage() == null)
        .flatMap(tables ->
            tables.getLayout().getFiles().stream()
                .map(file -> new VerificationTask(file.sizeBytes(), () -> tables.verifyFile(file))))
        .toList();
  }

  /** Describes the damaged stores. Does not block. */
  public List<String> listDamages() {
    return scheduler.getStores().stream()
        .map(BufferedStore::getTables)
        .filter(tables -> tables.getDamage() != null)
        .map(tables ->
            "the state of group %d: %s".formatted(tables.getGroupId(), tables.getDamage()))
        .sorted()
        .toList();
  }

  /** Returns the number of stores that this process has found to be damaged. */
  public long getDamageCount() {
    return database.damageCount().get();
  }

  public LoopReadCounts getLoopReadCounts() {
    return database.loopReads();
  }

  /** Returns the size of the filters and indexes of all tables. */
  public long getTableMetadataBytes() {
    return database.options().metadataCache.getMetadataBytes()
        + database.options().metadataBudget.getUsedBytes();
  }

  @Override
  public KeyValueStore openStore(int groupId) {
    return updateGroup(groupId, GroupStores::openCurrent);
  }

  @Override
  public StoreImport createImport(int groupId) {
    return new TableImport(groupId);
  }

  @Override
  public void deleteStores(int groupId) {
    updateGroup(
        groupId,
        group -> {
          // Staging goes first; otherwise a crash in between would promote it.
          group.dropStaging();
          group.dropCurrent();
          return true;
        });
  }

  @Override
  public DiskSpace getDiskSpace() {
    return diskSpace;
  }

  @Override
  public long getProgressCount() {
    return scheduler.getProgressCount();
  }

  /** Waits for the calls in progress and flushes. Later calls throw IllegalStateException. */
  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        maintenance.close();
        scheduler.close();
        database.db().close();
        database.options().close();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private BufferedStore openColumnFamily(StoreName name, ColumnFamilyHandle handle) {
    return scheduler.openStore(new RocksStore(database, name, handle));
  }

  private <T> T updateGroup(int groupId, Function<GroupStores, T> update) {
    lock.readLock().lock();
    try {
      if (closed) {
        throw new IllegalStateException(
            "The state store in " + database.directory() + " is closed");
      }
      GroupStores group = groups.computeIfAbsent(groupId, GroupStores::new);
      synchronized (group) {
        return update.apply(group);
      }
    } finally {
      lock.readLock().unlock();
    }
  }

  private final class TableImport implements StoreImport {
    private final int groupId;
    private final ReceivedTables tables =
        new ReceivedTables(TransferDirectory.allocateName(database.directory()));

    TableImport(int groupId) {
      this.groupId = groupId;
    }

    @Override
    public long writePart(StorePart part) throws IOException {
      return tables.writePart(part);
    }

    @Override
    public KeyValueReader completeImport() throws IOException {
      try {
        return updateGroup(groupId, group -> group.createStaging(tables));
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    }

    @Override
    public KeyValueStore promoteStore() {
      return updateGroup(groupId, GroupStores::promoteStaging);
    }

    @Override
    public void close() {
      tables.close();
      updateGroup(
          groupId,
          group -> {
            group.dropStaging();
            return true;
          });
    }
  }

  /** A staging store exists only together with a current one. */
  private final class GroupStores {
    private final int groupId;
    private long lastGeneration;
    private @Nullable BufferedStore current;
    private @Nullable BufferedStore staging;

    GroupStores(int groupId) {
      this.groupId = groupId;
    }

    void recoverStore(long generation, BufferedStore store) {
      lastGeneration = generation;
      if (current == null) {
        current = store;
      } else {
        scheduler.deleteStore(store);
      }
    }

    BufferedStore openCurrent() {
      if (current == null) {
        current = createStore();
      }
      return current;
    }

    BufferedStore createStaging(ReceivedTables tables) {
      openCurrent();
      dropStaging();
      StoreName name = new StoreName(groupId, ++lastGeneration);
      RocksOptions options = database.options();
      try {
        staging =
            openColumnFamily(
                name,
                tables.createColumnFamily(
                    database.db(), name.createDescriptor(options), options.ingestion));
        // An import does not sync the directory into which it links the tables.
        new DiskFileStore(database.directory()).syncDirectory();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return staging;
    }

    BufferedStore promoteStaging() {
      BufferedStore promoted = staging;
      if (promoted == null) {
        throw new IllegalStateException("Group " + groupId + " has no staging store");
      }
      dropCurrent();
      current = promoted;
      staging = null;
      return promoted;
    }

    void dropStaging() {
      BufferedStore dropped = staging;
      staging = null;
      if (dropped != null) {
        scheduler.deleteStore(dropped);
      }
    }

    void dropCurrent() {
      BufferedStore dropped = current;
      current = null;
      if (dropped != null) {
        scheduler.deleteStore(dropped);
      }
    }

    private BufferedStore createStore() {
      StoreName name = new StoreName(groupId, ++lastGeneration);
      return openColumnFamily(
          name,
          database.columnFamilies().createColumnFamily(name.createDescriptor(database.options())));
    }
  }
}
