package io.tierflow.protocol;

import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.FormerArchive;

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
}
