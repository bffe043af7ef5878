package io.tierflow.archive;

import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.archive.store.ObjectStore;
import io.tierflow.protocol.schema.Restore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  public ArchiveFiles getArchive(long clusterId) {
    return new ArchiveFiles(store, clusterId);
  }

  /**
   * Returns the newest point up to {@code maxCutMillis}, which is 0 for no limit. It starts from
   * the backup {@code backupId} unless that is empty; without a limit it is that backup alone.
   */
  public RestorePoint selectPoint(String backupId, long maxCutMillis) throws IOException {
    if (!backupId.isEmpty() && maxCutMillis == 0) {
      return new RestorePoint(getBackup(backupId).readManifest(), null);
    }
    long limitMillis = maxCutMillis == 0 ? Long.MAX_VALUE : maxCutMillis;
    long oldestMillis = Long.MAX_VALUE;
    for (BackupId id : backupId.isEmpty() ? listLineage() : List.of(getBackup(backupId).getId())) {
      BackupManifest base = getBackup(id).readManifest();
      if (base.getCutMillis() <= limitMillis) {
        return new RestorePoint(base, getArchive(id.clusterId()).findLastRecord(base, limitMillis));
      }
      oldestMillis = Math.min(oldestMillis, base.getCutMillis());
    }
    throw new InvalidBackupException(
        store.getLocation(BackupFiles.MANIFEST_DIRECTORY),
        "has no point up to %s; the oldest is %s"
            .formatted(Instant.ofEpochMilli(limitMillis), Instant.ofEpochMilli(oldestMillis)));
  }

  /**
   * Returns the point from which a standby follows the archive of {@code backupId}, or the newest.
   */
  public RestorePoint selectStandbyPoint(String backupId) throws IOException {
    BackupId id = backupId.isEmpty() ? listLineage().getFirst() : getBackup(backupId).getId();
    BackupManifest base =
        backupId.isEmpty() ? findNewestBase(id.clusterId()) : getBackup(id).readManifest();
    if (base == null || base.getArchiveSequence() == 0) {
      throw new InvalidBackupException(
          "Backup " + id,
          "has no log archive. Run 'tierflow backup schedule --archive' on the primary, and wait for its backup");
    }
    ArchiveFiles archive = getArchive(id.clusterId());
    if (archive.findSuccessorId() != 0) {
      throw new InvalidBackupException(
          "Backup " + id,
          "is of a cluster whose standby is promoted. Wait for a backup of that one");
    }
    return new RestorePoint(base, archive.findLastRecord(base, Long.MAX_VALUE));
  }

  /**
   * Returns the objects that have the deployments of a point after the first {@code knownCount}. It
   * reads the backup only for those that the records lack, since a standby outlasts its backup.
   */
  public List<DeploymentObject> listDeployments(Restore restore, int knownCount)
      throws IOException {
    BackupFiles backup = getBackup(restore.getBackupId());
    ArchiveFiles archive = getArchive(backup.getId().clusterId());
    List<DeploymentObject> objects = new ArrayList<>();
    int missingCount = restore.getDeploymentCount();
    long sequence = restore.getLastSequence();
    while (missingCount > knownCount && sequence >= Math.max(1, restore.getFirstSequence())) {
      ArchiveRecord record = archive.readRecord(sequence);
      for (StoredObject object : record.getCut().getDeploymentsList().reversed()) {
        objects.add(new DeploymentObject(archive, object));
        missingCount = object.getStart() - 1;
      }
      sequence = record.getPreviousDeploymentSequence();
    }
    if (missingCount > knownCount) {
      for (StoredObject object : backup.readManifest().getDeploymentsList().reversed()) {
        objects.add(new DeploymentObject(backup, object));
      }
    }
    objects.removeIf(candidate -> candidate.object().getEnd() <= knownCount + 1);
    return objects.reversed();
  }

  /** Returns the newest backup of {@code clusterId} that its archive continues, or null. */
  public @Nullable BackupManifest findNewestBase(long clusterId) throws IOException {
    for (BackupId id : listNewestFirst(clusterId)) {
      BackupManifest manifest = getBackup(id).readManifest();
      if (manifest.getArchiveSequence() != 0) {
        return manifest;
      }
    }
    return null;
  }

  /** Returns the first record that the points from {@code minCutMillis} on need, or 0 for all. */
  public long findFirstRequiredSequence(long clusterId, long minCutMillis) throws IOException {
    long sequence = 0;
    for (BackupId id : listNewestFirst(clusterId)) {
      BackupManifest manifest = getBackup(id).readManifest();
      if (manifest.getArchiveSequence() != 0) {
        sequence = manifest.getArchiveSequence();
        if (manifest.getCutMillis() <= minCutMillis) {
          break;
        }
      }
    }
    return sequence;
  }

  private List<BackupId> listNewestFirst(long clusterId) throws IOException {
    return listBackups().stream()
        .filter(id -> id.clusterId() == clusterId)
        .sorted(CHECKPOINT_ORDER.reversed())
        .toList();
  }

  /**
   * Returns the backups, the newest first. There is no such order among unrelated clusters. A
   * fenced cluster may still write backups, which do not count once its successor has one.
   */
  private List<BackupId> listLineage() throws IOException {
    String location = store.getLocation(BackupFiles.MANIFEST_DIRECTORY);
    List<BackupId> ids = listBackups();
    if (ids.isEmpty()) {
      throw new InvalidBackupException(location, "has no manifest of a completed backup");
    }
    Map<Long, List<BackupId>> idsByCluster = new LinkedHashMap<>();
    for (BackupId id : ids) {
      idsByCluster.computeIfAbsent(id.clusterId(), _ -> new ArrayList<>()).add(id);
    }
    Set<Long> originIds = new HashSet<>();
    List<List<BackupId>> histories = new ArrayList<>();
    for (Map.Entry<Long, List<BackupId>> entry : idsByCluster.entrySet()) {
      List<BackupId> history = new ArrayList<>(entry.getValue());
      history.sort(CHECKPOINT_ORDER.reversed());
      originIds.add(getBackup(history.getFirst()).readManifest().getOriginClusterId());
      List<BackupId> successorIds = idsByCluster.get(getArchive(entry.getKey()).findSuccessorId());
      if (successorIds != null) {
        history.removeIf(id -> id.startTime().compareTo(successorIds.getFirst().startTime()) >= 0);
      }
      histories.add(history);
    }
    histories.removeIf(List::isEmpty);
    histories.sort(Comparator.comparing(history -> history.getFirst().toString()));
    if (originIds.size() > 1) {
      throw new InvalidBackupException(
          location,
          "has backups of unrelated clusters. Choose one with --backup, such as one of "
              + histories.stream().map(List::getFirst).toList());
    }
    return histories.reversed().stream().flatMap(List::stream).toList();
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
