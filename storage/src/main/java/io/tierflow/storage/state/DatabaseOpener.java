package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.disk.DiskFileStore;
import io.tierflow.storage.state.table.DirectTables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Opens the database, and detects damage that no single store can be blamed for. */
public final class DatabaseOpener {
  /** Release 1 marked the whole database with this file when it found corruption. */
  private static final String DATABASE_MARKER = "CORRUPTED";

  private static final String CURRENT = "CURRENT";

  /** {@code handles} are in ascending order of generation. */
  record OpenedDatabase(RocksDatabase database, Map<StoreName, ColumnFamilyHandle> handles) {}

  private DatabaseOpener() {}

  /**
   * Changes no file.
   *
   * @throws DamagedDiskException if a table is missing or has a corrupt footer, or if a store of a
   *     group in {@code isRequiredGroup} is marked as damaged or ends before its log begins
   */
  public static void checkDatabase(
      Path directory,
      StateSettings settings,
      IntPredicate isRequiredGroup,
      Map<Integer, Long> logBaseIndexes) {
    requireDatabase(directory);
    try (RocksOptions options = new RocksOptions(settings, true)) {
      options.database.setParanoidChecks(true);
      List<StoreName> names = listCurrentStores(directory);
      for (StoreName name : names) {
        String description = new DamageMarker(directory, name).getDescription();
        if (description != null && isRequiredGroup.test(name.groupId())) {
          throw new DamagedDiskException(
              "%s. If that file has been repaired, delete %s"
                  .formatted(description, directory.resolve(name.getMarkerFile())));
        }
      }
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      Map<Integer, Long> appliedIndexes = new HashMap<>();
      try (RocksDB db =
          RocksDB.openReadOnly(
              options.database, directory.toString(), createDescriptors(names, options), handles)) {
        for (int index = 0; index < names.size(); index++) {
          int groupId = names.get(index).groupId();
          if (isRequiredGroup.test(groupId)) {
            appliedIndexes.put(groupId, readAppliedIndex(db, handles.get(index)));
          }
        }
      }
      logBaseIndexes.forEach((groupId, baseIndex) -> {
        long appliedIndex = appliedIndexes.getOrDefault(groupId, 0L);
        // RocksDB takes a corrupt record length for a torn write. A writable open would then delete
        // the tables of that record and of all later ones.
        if (isRequiredGroup.test(groupId) && appliedIndex < baseIndex) {
          throw new DamagedDiskException(
              "The tables that %s lists for group %d end at index %d, but its log begins after %d"
                  .formatted(
                      directory.resolve(readManifestName(directory)),
                      groupId,
                      appliedIndex,
                      baseIndex));
        }
      });
    } catch (RocksDBException e) {
      throw translateFailure(directory, e);
    }
  }

  /** Omits staging stores. An opening drops them, and a power loss can take their tables. */
  private static List<StoreName> listCurrentStores(Path directory) throws RocksDBException {
    Map<Integer, StoreName> namesByGroupId = new LinkedHashMap<>();
    StoreName.listNames(directory)
        .forEach(name -> namesByGroupId.putIfAbsent(name.groupId(), name));
    return List.copyOf(namesByGroupId.values());
  }

  private static long readAppliedIndex(RocksDB db, ColumnFamilyHandle handle)
      throws RocksDBException {
    byte[] value = db.get(handle, StoreRecords.APPLIED_STATE_KEY.toByteArray());
    return value == null
        ? 0
        : StoreRecords.parseAppliedState(ByteString.copyFrom(value)).getIndex();
  }

  private static String readManifestName(Path directory) {
    return DiskFileStore.readText(directory.resolve(CURRENT)).strip();
  }

  /** Whether {@link DirectTables} can read most of the data. */
  static boolean hasMostlyDirectTables(Path directory) {
    requireDatabase(directory);
    long balanceBytes = 0;
    for (String name : new DiskFileStore(directory).listFiles()) {
      if (name.endsWith(".sst")) {
        Path table = directory.resolve(name);
        balanceBytes += table.toFile().length() * (DirectTables.isSupported(table) ? 1 : -1);
      }
    }
    return balanceBytes >= 0;
  }

  static OpenedDatabase createDatabase(Path directory, RocksOptions options) {
    new DiskFileStore(directory).syncDirectory();
    options.database.setCreateIfMissing(true).setErrorIfExists(true);
    try {
      return openStores(directory, options, List.of());
    } catch (RocksDBException e) {
      options.close();
      throw RocksFailures.createIoException(e);
    }
  }

  static OpenedDatabase openDatabase(Path directory, RocksOptions options) {
    try {
      requireDatabase(directory);
      return openStores(directory, options, StoreName.listNames(directory));
    } catch (RocksDBException e) {
      options.close();
      throw translateFailure(directory, e);
    } catch (DamagedDiskException e) {
      options.close();
      throw e;
    }
  }

  private static OpenedDatabase openStores(
      Path directory, RocksOptions options, List<StoreName> names) throws RocksDBException {
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    RocksDB db =
        RocksDB.open(
            options.database, directory.toString(), createDescriptors(names, options), handles);
    Map<StoreName, ColumnFamilyHandle> handlesByName = new LinkedHashMap<>();
    names.forEach(name -> handlesByName.put(name, handles.get(handlesByName.size())));
    // A crash after a store was dropped leaves its marker, and a later store can get its name.
    DiskFileStore files = new DiskFileStore(directory);
    List<String> markerFiles = names.stream().map(StoreName::getMarkerFile).toList();
    files.listFiles().stream()
        .filter(file -> file.startsWith(StoreName.MARKER_PREFIX) && !markerFiles.contains(file))
        .forEach(files::deleteFile);
    return new OpenedDatabase(new RocksDatabase(db, options, directory), handlesByName);
  }

  private static List<ColumnFamilyDescriptor> createDescriptors(
      List<StoreName> names, RocksOptions options) {
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    names.forEach(name -> descriptors.add(name.createDescriptor(options)));
    descriptors.add(
        new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.columnFamily));
    return descriptors;
  }

  private static void requireDatabase(Path directory) {
    if (Files.exists(directory.resolve(DATABASE_MARKER))) {
      throw new DamagedDiskException(
          "An earlier run found corruption and created " + directory.resolve(DATABASE_MARKER));
    }
    if (!Files.exists(directory.resolve(CURRENT))) {
      throw new DamagedDiskException("The state store in " + directory + " is missing");
    }
  }

  private static RuntimeException translateFailure(Path directory, RocksDBException failure) {
    String manifest = readManifestName(directory);
    if (!manifest.matches("MANIFEST-[0-9]+") || !Files.exists(directory.resolve(manifest))) {
      return new DamagedDiskException(
          "The manifest that " + directory.resolve(CURRENT) + " names is missing", failure);
    }
    List<Path> files =
        new DiskFileStore(directory).listFiles().stream().map(directory::resolve).toList();
    String damage = RocksFailures.findDamage(failure, files);
    return damage == null
        ? RocksFailures.createIoException(failure)
        : new DamagedDiskException("The state store in " + directory + ": " + damage, failure);
  }
}
