package io.tierflow.archive;

import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.protocol.schema.Restore;
import org.jspecify.annotations.Nullable;

/**
 * A state that can be restored: a backup, and the records of its cluster's archive up to {@code
 * last}, if there is one.
 */
public record RestorePoint(BackupManifest base, @Nullable ArchiveRecord last) {
  /** Returns the description of the point's cut. It does not list all objects. */
  public BackupManifest getCut() {
    return last == null ? base : last.getCut();
  }

  /** Makes this the point of {@code restore}. */
  public Restore.Builder copyTo(Restore.Builder restore) {
    copyCut(restore, base)
        .setBackupId(base.getId())
        .setDeploymentCount(Manifests.countDeployments(base))
        .setFirstSequence(base.getArchiveSequence())
        .clearLastSequence();
    if (last != null) {
      advanceTo(restore, last);
    } else if (restore.hasStandby()) {
      restore.getStandbyBuilder().setIsSealed(Manifests.isSealed(base));
    }
    return restore;
  }

  /** Extends the point of {@code restore} by the records up to {@code record}. */
  public static void advanceTo(Restore.Builder restore, ArchiveRecord record) {
    copyCut(restore, record.getCut())
        .setDeploymentCount(record.getDeploymentCount())
        .setLastSequence(record.getSequence());
    if (restore.hasStandby()) {
      restore.getStandbyBuilder().setIsSealed(record.getIsSealed());
    }
  }

  private static Restore.Builder copyCut(Restore.Builder restore, BackupManifest cut) {
    return restore
        .setCheckpoint(cut.getCheckpoint())
        .setCutMillis(cut.getCutMillis())
        .setOriginClusterId(cut.getOriginClusterId())
        .clearSourceAncestors()
        .addAllSourceAncestors(cut.getAncestorsList())
        .setHistorySettings(cut.getHistorySettings());
  }
}
