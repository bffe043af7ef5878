package io.tierflow.protocol;

import io.tierflow.protocol.schema.Ancestor;
import io.tierflow.protocol.schema.MetadataOrBuilder;
import io.tierflow.protocol.schema.Restore;
import java.util.List;
import java.util.stream.Stream;

/** Queries on a restore. */
public final class Restores {
  public static final String NOT_EMPTY_REASON =
      "the cluster holds data, and a restore needs a new cluster";

  /** The feature level from which backups and the metadata list ancestors. */
  public static final int ANCESTORS_LEVEL = 5;

  private Restores() {}

  /**
   * Returns the clusters that this one descends from, the oldest first and its direct source last.
   * The list begins with the last one whose backup had a level below {@link #ANCESTORS_LEVEL}, so
   * it is complete only if it begins with {@link Restore#getOriginClusterId}.
   */
  public static List<Ancestor> listAncestors(MetadataOrBuilder metadata) {
    Restore restore = metadata.getRestore();
    if (restore.getPhase() != Restore.Phase.FINISHED) {
      return List.of();
    }
    Ancestor source =
        Ancestor.newBuilder()
            .setClusterId(metadata.getHistory().getRestoredCut().getClusterId())
            .setCheckpoint(restore.getCheckpoint())
            .setCutMillis(restore.getCutMillis())
            .build();
    return Stream.concat(restore.getSourceAncestorsList().stream(), Stream.of(source)).toList();
  }

  /** Whether the restore has begun, and is neither finished nor refused. */
  public static boolean isInProgress(Restore restore) {
    return restore.getPhase() == Restore.Phase.OPENING || isPausing(restore);
  }

  /** Whether the partitions must not serve. */
  public static boolean isPausing(Restore restore) {
    return switch (restore.getPhase()) {
      case CHECKING, LOADING, LOADED -> true;
      case NONE, OPENING, FINISHED, REFUSED, UNRECOGNIZED -> false;
    };
  }
}
