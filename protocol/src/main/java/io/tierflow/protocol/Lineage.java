package io.tierflow.protocol;

import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.schema.MetadataOrBuilder;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Tells whether a consumer's cursor belongs to the history of a cluster. It does if its timeline is
 * one of the cluster's, and its checkpoint had closed when that timeline ended. Any other cursor is
 * from a history that a restore has abandoned. See journal/event-lineage.md.
 */
public final class Lineage {
  /** For a cursor that is not related, while {@link #canGainAncestors}. */
  public static final String AWAITED_RESTORE_REASON =
      "The consumer has read another cluster, which this one may be restored from. Its events start after the restore, or after the first deployment";

  /** A cluster raises its checkpoint less often than this. */
  private static final long MILLIS_PER_CHECKPOINT = 100;

  private Lineage() {}

  /**
   * Returns a checkpoint that no history had reached before {@code nowMillis}. Continuing from it
   * keeps the ids of events unique, although a cluster cannot tell whether its disks were restored.
   * The time of a backup's restore is added, because the source's clocks may have been ahead.
   */
  public static long computeUnusedCheckpoint(MetadataOrBuilder metadata, long nowMillis) {
    return (Math.min(nowMillis, Keys.MAX_RESTORE_MILLIS) + metadata.getHistory().getRestoreMillis())
        / MILLIS_PER_CHECKPOINT;
  }

  /** Returns the newest checkpoint that a cursor from {@code metadata} may have. */
  public static long getClosedCheckpoint(MetadataOrBuilder metadata) {
    return Math.max(0, metadata.getCheckpoint() - 1);
  }

  /** It names the newest timeline, because its consumer may have events of later checkpoints. */
  public static Cursor createCursor(MetadataOrBuilder metadata, long checkpoint) {
    return Cursor.newBuilder()
        .setClusterId(metadata.getClusterId())
        .setTimelineId(metadata.getTimelinesList().getLast().getId())
        .setCheckpoint(checkpoint)
        .addAllAncestors(Histories.hasRetainingLevel(metadata) ? listCuts(metadata) : List.of())
        .build();
  }

  /** Returns whether the cluster of {@code cursor} is this one, or shares a part of its history. */
  public static boolean isRelatedCursor(MetadataOrBuilder metadata, Cursor cursor) {
    return cursor.getClusterId() != 0
        && (cursor.getClusterId() == metadata.getClusterId()
            || findForkCheckpoint(metadata, cursor).isPresent());
  }

  /** Returns whether a restore can still make any other cluster an ancestor of this one. */
  public static boolean canGainAncestors(MetadataOrBuilder metadata) {
    return Restores.isInProgress(metadata.getRestore())
        || (metadata.getDeploymentCount() == 0
            && metadata.getRestore().getPhase() != Restore.Phase.FINISHED);
  }

  private static List<Cursor> listCuts(MetadataOrBuilder metadata) {
    return Restores.listAncestors(metadata).stream()
        .map(ancestor -> createCut(ancestor.getClusterId(), ancestor.getCheckpoint()))
        .toList();
  }

  private static Cursor createCut(long clusterId, long checkpoint) {
    return Cursor.newBuilder().setClusterId(clusterId).setCheckpoint(checkpoint).build();
  }

  /** Returns where the first of two histories left the last cluster that both have passed. */
  private static OptionalLong findForkCheckpoint(MetadataOrBuilder metadata, Cursor cursor) {
    List<Cursor> ownCuts = new ArrayList<>(listCuts(metadata));
    ownCuts.add(createCut(metadata.getClusterId(), getClosedCheckpoint(metadata)));
    List<Cursor> otherCuts = new ArrayList<>(cursor.getAncestorsList());
    otherCuts.add(createCut(cursor.getClusterId(), Long.MAX_VALUE));
    for (Cursor own : ownCuts.reversed()) {
      for (Cursor other : otherCuts) {
        if (own.getClusterId() == other.getClusterId()) {
          return OptionalLong.of(Math.min(own.getCheckpoint(), other.getCheckpoint()));
        }
      }
    }
    return OptionalLong.empty();
  }

  /** An outdated copy of the metadata can deny a valid cursor, but accepts no invalid one. */
  public static boolean containsCursor(MetadataOrBuilder metadata, Cursor cursor) {
    int index = findTimelineIndex(metadata, cursor);
    return cursor.getClusterId() == metadata.getClusterId()
        && index >= 0
        && cursor.getCheckpoint() >= metadata.getHistory().getRestoreCheckpoint()
        && cursor.getCheckpoint() <= getEndCheckpoint(metadata, index);
  }

  /**
   * Returns the last checkpoint that this history shares with that of {@code cursor}, or nothing if
   * {@code metadata} no longer lists it. Requires {@link #isRelatedCursor}.
   */
  public static OptionalLong findSharedCheckpoint(MetadataOrBuilder metadata, Cursor cursor) {
    if (cursor.getClusterId() != metadata.getClusterId()) {
      return findForkCheckpoint(metadata, cursor);
    }
    if (cursor.getCheckpoint() < metadata.getHistory().getRestoreCheckpoint()) {
      return OptionalLong.of(metadata.getHistory().getRestoredCut().getCheckpoint());
    }
    int index = findTimelineIndex(metadata, cursor);
    // The timelines since the restore have skipped the cursor's checkpoint.
    for (int other = metadata.getTimelinesCount() - 1; other >= 0 && index < 0; other--) {
      long firstCheckpoint = metadata.getTimelines(other).getFirstCheckpoint();
      if ((firstCheckpoint > 0 && firstCheckpoint <= cursor.getCheckpoint())
          || (other == 0 && !metadata.getTimelinesTruncated())) {
        index = other;
      }
    }
    return index < 0
        ? OptionalLong.empty()
        : OptionalLong.of(Math.min(cursor.getCheckpoint(), getEndCheckpoint(metadata, index)));
  }

  private static int findTimelineIndex(MetadataOrBuilder metadata, Cursor cursor) {
    List<Long> ids = metadata.getTimelinesList().stream().map(Timeline::getId).toList();
    return ids.indexOf(cursor.getTimelineId());
  }

  private static long getEndCheckpoint(MetadataOrBuilder metadata, int timelineIndex) {
    return timelineIndex + 1 < metadata.getTimelinesCount()
        ? metadata.getTimelines(timelineIndex + 1).getInheritedCheckpoint()
        : getClosedCheckpoint(metadata);
  }
}
