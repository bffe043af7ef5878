package io.tierflow.protocol;

import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.FormerArchive;
import io.tierflow.protocol.schema.MetadataOrBuilder;
import org.jspecify.annotations.Nullable;

/** Queries on how a standby's promotion stops a primary. */
public final class Fencing {
  /**
   * The feature level from which stores have ids, the metadata lists former archives, and nodes
   * report a missing lease.
   */
  public static final int FEATURE_LEVEL = 5;

  private Fencing() {}

  /** Whether a node serves only with the lease of the present archive, or of a former one. */
  public static boolean requiresLease(BackupState backups) {
    boolean isRequired = backups.getArchive().getRequiresLease();
    for (int index = 0; index < backups.getFormerArchivesCount(); index++) {
      FormerArchive former = backups.getFormerArchives(index);
      isRequired |= former.getRequiresLease();
    }
    return isRequired;
  }

  /** Returns the location of the archive that {@code schedule} asks for, or the empty string. */
  public static String getLocation(BackupSchedule schedule) {
    return schedule.getIntervalMillis() != 0 && schedule.hasArchive()
        ? schedule.getSettings().getLocation()
        : "";
  }

  public static boolean leavesArchive(BackupState backups, BackupSchedule next) {
    return backups.hasArchive() && !getLocation(backups.getSchedule()).equals(getLocation(next));
  }

  /** A schedule without the lease is the operator's way to serve during an outage. */
  public static boolean keepsLeases(BackupSchedule next) {
    return next.getIntervalMillis() == 0 || next.getArchive().getUsesLease();
  }

  /**
   * Returns why the schedule cannot become {@code next}, or null. The node that receives the
   * request asks this too, because a control leader of 0.4.0 does not.
   */
  public static @Nullable String findScheduleRefusal(
      MetadataOrBuilder metadata, BackupSchedule next) {
    BackupState backups = metadata.getBackups();
    return metadata.getFeatureLevel() < FEATURE_LEVEL
            && requiresLease(backups)
            && leavesArchive(backups, next)
            && keepsLeases(next)
        ? "below feature level %d the lease cannot be withdrawn safely; finalize the upgrade, or first set the same schedule with '--fencing manual'"
            .formatted(FEATURE_LEVEL)
        : null;
  }
}
