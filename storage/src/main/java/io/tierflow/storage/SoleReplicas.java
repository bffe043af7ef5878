package io.tierflow.storage;

import io.tierflow.runtime.FileStore;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * The groups of which a disk holds the only replica. Such a disk is never quarantined.
 *
 * @param description names them for the operator
 */
public record SoleReplicas(IntPredicate includesGroup, String description) {
  public static final SoleReplicas NONE = new SoleReplicas(_ -> false, "");

  /** For a disk whose groups are unknown. */
  public static final SoleReplicas ALL = new SoleReplicas(_ -> true, "its partitions");

  /** Determines them before the log and the state are opened. */
  public interface Finder {
    /** {@code metadataFiles} may be damaged, and is absent if it is missing or unreadable. */
    SoleReplicas findSoleReplicas(Optional<FileStore> metadataFiles);
  }

  public static SoleReplicas ofGroups(List<Integer> groupIds) {
    return groupIds.isEmpty() ? NONE : new SoleReplicas(groupIds::contains, "groups " + groupIds);
  }

  boolean isEmpty() {
    return description.isEmpty();
  }
}
