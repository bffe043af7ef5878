package io.tierflow.protocol;

import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.MetadataOrBuilder;
import org.jspecify.annotations.Nullable;

/** Queries on the events and the index in the metadata. */
public final class Histories {
  private static final int RETAINING_FEATURE_LEVEL = 5;

  private Histories() {}

  /**
   * Returns whether every node reads a backlog by checkpoints, applies the events after a gap
   * again, copies an index that moves, and relates cursors by their ancestors.
   */
  public static boolean hasRetainingLevel(MetadataOrBuilder metadata) {
    return metadata.getFeatureLevel() >= RETAINING_FEATURE_LEVEL;
  }

  /** Returns whether {@code member} runs, and has history that no other node has copied yet. */
  public static boolean holdsIndex(MetadataOrBuilder metadata, Member member) {
    History history = metadata.getHistory();
    return member.getState() != Member.State.DOWN
        && mayHaveIndexFile(history)
        && (history.getSettings().getIndexNodeId() == member.getNodeId()
            || history.getFormerIndexNodeIdsList().contains(member.getNodeId()));
  }

  /** Returns why the index cannot leave {@code member} with its history, or null. */
  public static @Nullable String findMoveRefusal(MetadataOrBuilder metadata, Member member) {
    return !hasRetainingLevel(metadata) && holdsIndex(metadata, member)
        ? "node %d has the index of the searches, which cannot be copied at feature level %d; run 'tierflow upgrade finalize' first, or stop the node to drop the index's history"
            .formatted(member.getNodeId(), metadata.getFeatureLevel())
        : null;
  }

  /**
   * The node that receives {@code request} asks this, because a control leader of 0.4.0 does not.
   */
  public static @Nullable String findMoveRefusal(
      MetadataOrBuilder metadata, ControlRequest request) {
    int indexNodeId = metadata.getHistory().getSettings().getIndexNodeId();
    HistorySettings change = request.getHistory().getConfigure();
    for (Member member : metadata.getMembersList()) {
      boolean isEvacuated =
          (request.hasDrainNodeId() && request.getDrainNodeId() == indexNodeId)
              || (request.hasRemoveNodeId() && request.getRemoveNodeId() == indexNodeId);
      if (member.getNodeId() == indexNodeId
          && ((isEvacuated && member.getIntent() == Member.Intent.SERVE)
              || (change.hasIndexNodeId() && change.getIndexNodeId() != indexNodeId))) {
        return findMoveRefusal(metadata, member);
      }
    }
    return null;
  }

  /** Returns whether a file of the index on {@code nodeId} could be copied, but is not known. */
  public static boolean isUnlistedIndexNode(MetadataOrBuilder metadata, int nodeId) {
    History history = metadata.getHistory();
    return hasRetainingLevel(metadata)
        && history.getSettings().hasIndexNodeId()
        && history.getSettings().getIndexNodeId() != nodeId
        && !history.getFormerIndexNodeIdsList().contains(nodeId);
  }

  public static boolean isIndexEnabled(HistorySettings settings) {
    return settings.getLevel() != Level.LEVEL_UNSPECIFIED && settings.getIndexMaxBytes() > 0;
  }

  /** An index that was turned off below feature level 5 has left no record of its consumer. */
  private static boolean mayHaveIndexFile(History history) {
    return history.getHasDeletedIndexConsumer()
        || (history.getSettings().hasIndexNodeId() && !isIndexEnabled(history.getSettings()))
        || history.getConsumersList().stream()
            .anyMatch(consumer -> consumer.getName().equals(Limits.INDEX_CONSUMER_NAME));
  }
}
