package io.tierflow.control.state;

import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MetadataOrBuilder;
import io.tierflow.protocol.schema.Timeline;

/**
 * Tells whether two versions of the metadata belong to one history. They do not if a cluster was
 * restored from copies, and a node has kept a later disk. See journal/bugs/restored-disks.md.
 */
public final class Timelines {
  private static final int MAX_TIMELINE_COUNT = 64;

  private Timelines() {}

  /** Makes the next version of {@code state} the first of the timeline {@code id}. */
  public static void beginTimeline(ClusterState state, long id) {
    Metadata.Builder header = state.editHeader();
    header.addTimelines(
        Timeline.newBuilder()
            .setFirstIndex(state.getPendingIndex())
            .setId(id)
            .setInheritedCheckpoint(Lineage.getClosedCheckpoint(header)));
    if (header.getTimelinesCount() > MAX_TIMELINE_COUNT) {
      header.removeTimelines(0).setTimelinesTruncated(true);
    }
  }

  /** Returns the timeline of {@code metadata}, or of its ancestor, at {@code index}. */
  public static long getTimelineId(MetadataOrBuilder metadata, long index) {
    for (Timeline timeline : metadata.getTimelinesList().reversed()) {
      if (timeline.getFirstIndex() <= index) {
        return timeline.getId();
      }
    }
    return 0;
  }

  /** Whether {@code metadata} still lists the timeline of the version at {@code index}. */
  public static boolean coversIndex(MetadataOrBuilder metadata, long index) {
    return index <= metadata.getIndex()
        && (!metadata.getTimelinesTruncated() || metadata.getTimelines(0).getFirstIndex() <= index);
  }

  /** Whether the history of {@code metadata} has another timeline at {@code index}. */
  public static boolean contradictsVersion(
      MetadataOrBuilder metadata, long index, long timelineId) {
    return coversIndex(metadata, index) && getTimelineId(metadata, index) != timelineId;
  }

  public static boolean haveDiverged(MetadataOrBuilder first, MetadataOrBuilder second) {
    long index = Math.min(first.getIndex(), second.getIndex());
    return coversIndex(second, index)
        && contradictsVersion(first, index, getTimelineId(second, index));
  }
}
