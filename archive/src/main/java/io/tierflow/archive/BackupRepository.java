package io.tierflow.archive;

import static java.util.Objects.requireNonNull;

import io.tierflow.archive.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The backups in one store, which several clusters may share. All methods block. */
public final class BackupRepository {
  private static final Comparator<BackupId> CHECKPOINT_ORDER =
      Comparator.comparingLong(BackupId::checkpoint);

  private final ObjectStore store;

  public BackupRepository(ObjectStore store) {
    this.store = store;
  }

  public BackupFiles getBackup(String backupId) throws InvalidBackupException {
    return getBackup(
        BackupId.parse(backupId)
            .orElseThrow(() ->
                new InvalidBackupException(
                    "'" + backupId + "'",
                    "is not the id of a backup. See 'tierflow backup list'")));
  }

  public BackupFiles getBackup(BackupId id) {
    return new BackupFiles(store, id);
  }

  /** Returns the completed backups, by their start time. */
  public List<BackupId> listBackups() throws IOException {
    return listIds(BackupFiles.MANIFEST_DIRECTORY);
  }

  /** Returns the backups that are running, have failed, or are being deleted. */
  public List<BackupId> listIncompleteBackups() throws IOException {
    List<BackupId> ids = new ArrayList<>(listIds(BackupFiles.MARKER_DIRECTORY));
    ids.removeAll(listBackups());
    return ids;
  }

  /**
   * Returns the backup {@code backupId}, or the newest one if that is empty. There is no newest one
   * among those of unrelated clusters.
   */
  public BackupFiles selectBackup(String backupId) throws IOException {
    if (!backupId.isEmpty()) {
      return getBackup(backupId);
    }
    String location = store.getLocation(BackupFiles.MANIFEST_DIRECTORY);
    List<BackupId> ids = listBackups();
    if (ids.isEmpty()) {
      throw new InvalidBackupException(location, "has no manifest of a completed backup");
    }
    Map<Long, BackupId> newestByCluster = new TreeMap<>();
    ids.forEach(
        id -> newestByCluster.merge(id.clusterId(), id, BinaryOperator.maxBy(CHECKPOINT_ORDER)));
    Set<Long> originIds = new HashSet<>();
    for (BackupId id : newestByCluster.values()) {
      originIds.add(getBackup(id).readManifest().getOriginClusterId());
    }
    if (originIds.size() > 1) {
      throw new InvalidBackupException(
          location,
          "has backups of unrelated clusters. Choose one with --backup, such as one of "
              + newestByCluster.values());
    }
    return getBackup(requireNonNull(newestByCluster.get(ids.getLast().clusterId())));
  }

  /** Leaves {@code keepCount} backups of the cluster of {@code newest}, which counts as one. */
  public void expireBackups(BackupId newest, int keepCount) throws IOException {
    List<BackupId> expiredIds =
        listBackups().stream()
            .filter(id -> id.precedes(newest))
            .sorted(CHECKPOINT_ORDER.reversed())
            .skip(keepCount - 1L)
            .toList();
    for (BackupId id : expiredIds) {
      getBackup(id).deleteManifest();
    }
  }

  /** Frees the space of the failed and expired backups that precede {@code current}. */
  public void deleteLeftovers(BackupId current) throws IOException {
    for (BackupId id : listIds(BackupFiles.MARKER_DIRECTORY)) {
      if (id.precedes(current)) {
        getBackup(id).deleteUnlistedObjects();
      }
    }
  }

  private List<BackupId> listIds(String directory) throws IOException {
    return store.listObjects(directory).stream()
        .flatMap(name -> BackupId.parse(name.substring(directory.length() + 1)).stream())
        .toList();
  }
}
