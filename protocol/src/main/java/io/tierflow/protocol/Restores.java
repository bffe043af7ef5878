package io.tierflow.protocol;

import io.tierflow.protocol.schema.Restore;

/** Queries on the phase of a restore. */
public final class Restores {
  public static final String NOT_EMPTY_REASON =
      "the cluster holds data, and a restore needs a new cluster";

  private Restores() {}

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
