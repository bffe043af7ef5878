package io.tierflow.archive;

import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.archive.store.ObjectStore;
import io.tierflow.protocol.schema.Restore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The backups in one store, which several clusters may share. All methods block. */
public final class BackupRepository {
  static final Comparator<BackupId> CHECKPOINT_ORDER =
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
    return new ArchiveFiles(store, this, clusterId);
  }

  /**
   * Returns the newest point up to {@code maxCutMillis}, which is 0 for no limit. It starts from
   * the backup {@code backupId} unless that is empty; without a limit it is that backup alone.
   */
  public RestorePoint selectPoint(String backupId, long maxCutMillis) throws IOException {
    if (!backupId.isEmpty() && maxCutMillis == 0) {
      return new RestorePoint(getBackup(backupId).readManifest(), null);
    }
    PointSelector selector = createSelector(maxCutMillis == 0 ? Long.MAX_VALUE : maxCutMillis);
    return backupId.isEmpty()
        ? selector.selectNewestPoint()
        : selector.selectPointOf(getBackup(backupId).getId());
  }

  private PointSelector createSelector(long limitMillis) {
    return new PointSelector(this, store.getLocation(BackupFiles.MANIFEST_DIRECTORY), limitMillis);
  }

  /**
   * Returns the point from which a standby follows the archive of {@code backupId}, or the newest.
   */
  public RestorePoint selectStandbyPoint(String backupId) throws IOException {
    BackupId id =
        getBackup(backupId.isEmpty() ? selectPoint("", 0).base().getId() : backupId).getId();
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

  /** Returns the newest valid backup of {@code clusterId} that its archive continues, or null. */
  public @Nullable BackupManifest findNewestBase(long clusterId) throws IOException {
    for (BackupId id : listNewestFirst(clusterId)) {
      BackupManifest manifest = getBackup(id).findValidManifest();
      if (manifest != null && manifest.getArchiveSequence() != 0) {
        return manifest;
      }
    }
    return null;
  }

  /** Returns the time of the newest point of {@code clusterId}, or 0 if none can be selected. */
  public long findRestorableMillis(long clusterId) throws IOException {
    try {
      RestorePoint point =
          createSelector(Long.MAX_VALUE).findNewestPoint(listNewestFirst(clusterId));
      return point == null ? 0 : point.getCut().getCutMillis();
    } catch (InvalidBackupException problem) {
      return 0;
    }
  }

  /**
   * Returns the first record that the points from {@code minCutMillis} to {@code nowMillis} need,
   * or 0 for all. Only a complete backup replaces the log before it.
   *
   * @param firstSequence of the stored records
   */
  public long findFirstRequiredSequence(
      long clusterId, long firstSequence, long minCutMillis, long nowMillis) throws IOException {
    long sequence = 0;
    boolean replacesLog = false;
    for (BackupId id : listNewestFirst(clusterId)) {
      BackupManifest manifest = getBackup(id).findValidManifest();
      if (manifest == null || manifest.getArchiveSequence() == 0) {
        continue;
      }
      // An older backup within the retention shows that the clocks were behind at the later one.
      boolean isRetained = manifest.getCutMillis() > minCutMillis;
      if (!replacesLog || (isRetained && manifest.getCutMillis() <= nowMillis)) {
        sequence = manifest.getArchiveSequence();
        replacesLog = !isRetained && getBackup(id).isComplete();
      }
      if (manifest.getArchiveSequence() <= firstSequence) {
        break;
      }
    }
    return sequence;
  }

  /**
   * Whether the records, which begin at {@code firstSequence}, lack all from {@code base} to a
   * later backup. An expiry ends at such a backup's first record, or one before if that was the
   * last.
   */
  boolean hasLogExpired(BackupManifest base, long firstSequence) throws IOException {
    for (BackupId id : listNewestFirst(base.getClusterId()).reversed()) {
      BackupManifest later =
          id.checkpoint() > base.getCheckpoint() ? getBackup(id).findValidManifest() : null;
      if (later != null
          && later.getArchiveSequence() > base.getArchiveSequence()
          && later.getArchiveSequence() <= firstSequence + 1) {
        return true;
      }
    }
    return false;
  }

  /** Returns the completed backups of {@code clusterId}. */
  public List<BackupId> listNewestFirst(long clusterId) throws IOException {
    return listBackups().stream()
        .filter(id -> id.clusterId() == clusterId)
        .sorted(CHECKPOINT_ORDER.reversed())
        .toList();
  }

  /**
   * Leaves {@code keepCount} complete backups of the cluster of {@code newest}, from that one back.
   * One that lacks a file replaces no other.
   */
  public void expireBackups(BackupId newest, int keepCount) throws IOException {
    List<BackupId> ids =
        listNewestFirst(newest.clusterId()).stream().filter(id -> !newest.precedes(id)).toList();
    if (ids.size() <= keepCount) {
      return;
    }
    int keptCount = 0;
    for (BackupId id : ids) {
      if (keptCount == keepCount) {
        getBackup(id).deleteManifest();
      } else if (getBackup(id).isComplete()) {
        keptCount++;
      }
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
