package io.tierflow.storage.state;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.StateStorage;
import io.tierflow.storage.DamagedDiskException;
import io.tierflow.storage.DiskFileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * One RocksDB per node, with one column family per group and generation. A group's lowest
 * generation is its current store and a higher one is staging, so dropping the lowest, which is one
 * synced manifest write, promotes the staging store atomically.
 */
public final class RocksStateStorage implements StateStorage, AutoCloseable {
  private final RocksDatabase database;
  private final DiskSpace diskSpace;
  private final FlushScheduler scheduler;
  private final Map<Integer, GroupStores> groups = new ConcurrentHashMap<>();

  /** Only {@link #close} takes the write lock. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private boolean closed;

  private RocksStateStorage(RocksDatabase database) {
    this.database = database;
    diskSpace =
        new DiskSpace(
            database.directory().toFile()::getUsableSpace, database.options().minFreeDiskBytes);
    this.scheduler = new FlushScheduler(database);
  }

  /** Creates an empty database in {@code directory}. */
  public static RocksStateStorage create(Path directory, StateSettings settings) {
    return create(directory, new RocksOptions(settings));
  }

  static RocksStateStorage create(Path directory, RocksOptions options) {
    new DiskFileStore(directory).syncDirectory();
    options.database.setCreateIfMissing(true).setErrorIfExists(true);
    return openDatabase(directory, options);
  }

  /**
   * @throws DamagedDiskException if the database is missing, or was or is found to be corrupt
   */
  public static RocksStateStorage open(Path directory, StateSettings settings) {
    if (Files.exists(directory.resolve(RocksDatabase.CORRUPTION_MARKER))) {
      throw new DamagedDiskException("An earlier run found corruption in " + directory);
    }
    if (!Files.exists(directory.resolve("CURRENT"))) {
      throw new DamagedDiskException("The state store in " + directory + " is missing");
    }
    return openDatabase(directory, new RocksOptions(settings));
  }

  private static RocksStateStorage openDatabase(Path directory, RocksOptions options) {
    List<StoreName> names;
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    RocksDB db;
    try {
      names = listStoreNames(directory);
      List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
      names.forEach(name -> descriptors.add(name.createDescriptor(options)));
      descriptors.add(
          new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.columnFamily));
      db = RocksDB.open(options.database, directory.toString(), descriptors, handles);
    } catch (RocksDBException e) {
      options.close();
      throw RocksDatabase.translateFailure(directory, e);
    }
    RocksStateStorage storage = new RocksStateStorage(new RocksDatabase(db, options, directory));
    for (int i = 0; i < names.size(); i++) {
      StoreName name = names.get(i);
      BufferedStore store = storage.openColumnFamily(handles.get(i));
      storage.updateGroup(name.groupId(), group -> group.recoverStore(name.generation(), store));
    }
    return storage;
  }

  /** Returns the names in ascending order of generation. */
  private static List<StoreName> listStoreNames(Path directory) throws RocksDBException {
    if (!Files.exists(directory.resolve("CURRENT"))) {
      return List.of();
    }
    try (Options options = new Options()) {
      return RocksDB.listColumnFamilies(options, directory.toString()).stream()
          .map(name -> new String(name, US_ASCII))
          .filter(name -> name.startsWith(StoreName.PREFIX))
          .map(StoreName::parseName)
          .sorted(Comparator.comparingLong(StoreName::generation))
          .toList();
    }
  }

  @Override
  public KeyValueStore openStore(int groupId) {
    return updateGroup(groupId, GroupStores::openCurrent);
  }

  @Override
  public KeyValueStore createStagingStore(int groupId) {
    return updateGroup(groupId, GroupStores::createStaging);
  }

  @Override
  public KeyValueStore promoteStagingStore(int groupId) {
    return updateGroup(groupId, GroupStores::promoteStaging);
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

  /** Waits for the calls in progress and flushes. Later calls throw IllegalStateException. */
  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        scheduler.close();
        database.db().close();
        database.options().close();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private BufferedStore openColumnFamily(ColumnFamilyHandle handle) {
    return scheduler.openStore(new RocksStore(database, handle));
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

  private record StoreName(int groupId, long generation) {
    static final String PREFIX = "group:";

    static StoreName parseName(String name) {
      int separator = name.lastIndexOf(':');
      return new StoreName(
          Integer.parseInt(name.substring(PREFIX.length(), separator)),
          Long.parseLong(name.substring(separator + 1)));
    }

    ColumnFamilyDescriptor createDescriptor(RocksOptions options) {
      return new ColumnFamilyDescriptor(
          (PREFIX + groupId + ":" + generation).getBytes(US_ASCII), options.columnFamily);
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

    BufferedStore recoverStore(long generation, BufferedStore store) {
      lastGeneration = generation;
      if (current == null) {
        current = store;
      } else {
        scheduler.deleteStore(store);
      }
      return current;
    }

    BufferedStore openCurrent() {
      if (current == null) {
        current = createStore();
      }
      return current;
    }

    BufferedStore createStaging() {
      openCurrent();
      dropStaging();
      staging = createStore();
      return staging;
    }

    BufferedStore promoteStaging() {
      BufferedStore promoted = staging;
      if (promoted == null) {
        throw new IllegalStateException("Group " + groupId + " has no staging store");
      }
      promoted.flush();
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
      try {
        // The Java binding adds each handle to a list that is not thread-safe.
        synchronized (database.db()) {
          return openColumnFamily(
              database.db().createColumnFamily(name.createDescriptor(database.options())));
        }
      } catch (RocksDBException e) {
        throw database.translateFailure(e);
      }
    }
  }
}
