package io.tierflow.protocol;

import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.schema.MetadataOrBuilder;
import io.tierflow.protocol.schema.Timeline;
import java.util.List;
import java.util.OptionalLong;

/**
 * Tells whether a consumer's cursor belongs to the history of a cluster. It does if its timeline is
 * one of the cluster's, and its checkpoint had closed when that timeline ended. Any other cursor is
 * from a history that a restore has abandoned. See journal/event-lineage.md.
 */
public final class Lineage {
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
        .build();
  }

  /** Returns whether {@code cursor} is from this cluster, or from the source of its restore. */
  public static boolean isRelatedCursor(MetadataOrBuilder metadata, Cursor cursor) {
    return cursor.getClusterId() != 0
        && (cursor.getClusterId() == metadata.getClusterId()
            || cursor.getClusterId() == metadata.getHistory().getRestoredCut().getClusterId());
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
    if (cursor.getClusterId() != metadata.getClusterId()
        || cursor.getCheckpoint() < metadata.getHistory().getRestoreCheckpoint()) {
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
