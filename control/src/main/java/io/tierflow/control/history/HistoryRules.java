package io.tierflow.control.history;

import io.tierflow.control.placement.Membership;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.Histories;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.EventConsumerRecord;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.MetadataOrBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Changes the settings of the history, the node of its index and the consumers of events. */
public final class HistoryRules {
  /** Every version of the metadata carries them to every node. */
  private static final int MAX_PROCESS_LEVEL_COUNT = 64;

  private static final long MIN_MAX_BYTES = 64 << 10;
  private static final int GAP_CHECKPOINT_FEATURE_LEVEL = 5;

  private static final HistorySettings DEFAULT_SETTINGS =
      HistorySettings.newBuilder()
          .setLevel(Level.INSTANCES)
          .setEventRetentionMillis(Duration.ofHours(1).toMillis())
          .setEventMaxBytes(4L << 30)
          .setIndexRetentionMillis(Duration.ofDays(7).toMillis())
          .setIndexMaxBytes(10L << 30)
          .build();

  private HistoryRules() {}

  /** Gives a new or an upgraded cluster the default settings. The checkpoint must be positive. */
  public static void initializeHistory(ClusterState state) {
    if (!state.getHeader().hasHistory()) {
      setSettings(state, DEFAULT_SETTINGS);
      planIndexNode(state, _ -> false);
    }
  }

  /**
   * Keeps the index on its node unless that leaves or is dead, because another node has to copy or
   * load it. The highest ids are least likely to have other duties.
   */
  public static void planIndexNode(ClusterState state, IntPredicate isNodeDead) {
    removeFormerIndexNodes(state, nodeId -> state.findMember(nodeId) == null);
    HistorySettings settings = state.getHeader().getHistory().getSettings();
    Member current = state.findMember(settings.getIndexNodeId());
    if (settings.hasIndexNodeId()
        && current != null
        && current.getIntent() == Member.Intent.SERVE
        && !isNodeDead.test(current.getNodeId())) {
      return;
    }
    state.getMembers().stream()
        .filter(member ->
            member.getIntent() == Member.Intent.SERVE && member.getState() == Member.State.UP)
        .mapToInt(Member::getNodeId)
        .max()
        .ifPresent(
            nodeId -> setSettings(state, settings.toBuilder().setIndexNodeId(nodeId).build()));
  }

  public static void executeOperation(
      ClusterState state, HistoryOperation operation, ControlResponse.Builder response)
      throws RefusalException {
    switch (operation.getOperationCase()) {
      case CONFIGURE -> changeSettings(state, operation.getConfigure());
      case OPEN_GAP -> openGap(state, operation.getOpenGap(), response);
      case ACKNOWLEDGE -> acknowledgeCursor(state, operation.getAcknowledge());
      case DELETE_CONSUMER -> {
        int index = findConsumerIndex(state, operation.getDeleteConsumer());
        requireCondition(index >= 0, "no consumer has the name " + operation.getDeleteConsumer());
        deleteConsumer(state, index);
      }
      case FINISH_INDEX_COPY -> finishIndexCopy(state, operation.getFinishIndexCopy());
      case ADD_FORMER_INDEX_NODE_ID ->
          addFormerIndexNode(state, operation.getAddFormerIndexNodeId());
      case OPERATION_NOT_SET -> throw new RefusalException("the request names no known operation");
    }
  }

  private static void changeSettings(ClusterState state, HistorySettings change)
      throws RefusalException {
    HistorySettings.Builder settings =
        state.getHeader().getHistory().getSettings().toBuilder().mergeFrom(change);
    requireCondition(settings.getLevel() != Level.UNRECOGNIZED, "the level is unknown");
    for (var entry : change.getProcessLevelsMap().entrySet()) {
      requireCondition(
          entry.getValue() != Level.UNRECOGNIZED
              && entry.getKey().length() <= Limits.MAX_NAME_BYTES,
          "a process has an unknown level, or too long an id");
      if (entry.getValue() == Level.LEVEL_UNSPECIFIED) {
        settings.removeProcessLevels(entry.getKey());
      }
    }
    requireCondition(
        settings.getProcessLevelsCount() <= MAX_PROCESS_LEVEL_COUNT,
        "at most " + MAX_PROCESS_LEVEL_COUNT + " processes can have a level of their own");
    requireCondition(
        settings.getEventRetentionMillis() > 0 && settings.getIndexRetentionMillis() > 0,
        "a retention must be positive");
    requireCondition(
        settings.getEventMaxBytes() >= MIN_MAX_BYTES
            && (settings.getIndexMaxBytes() == 0 || settings.getIndexMaxBytes() >= MIN_MAX_BYTES),
        "a size limit must be at least " + MIN_MAX_BYTES + " bytes");
    Member member = state.findMember(change.getIndexNodeId());
    requireCondition(
        !change.hasIndexNodeId() || (member != null && member.getIntent() == Member.Intent.SERVE),
        "node " + change.getIndexNodeId() + " is not a member, or is being drained");
    int previousNodeId = state.getHeader().getHistory().getSettings().getIndexNodeId();
    if (settings.getIndexNodeId() != previousNodeId) {
      Membership.checkIndexMove(state, previousNodeId);
    }
    setSettings(state, settings.build());
    if (!Histories.isIndexEnabled(settings.build())) {
      int index = findConsumerIndex(state, Limits.INDEX_CONSUMER_NAME);
      if (index >= 0) {
        deleteConsumer(state, index);
      }
    }
  }

  private static void deleteConsumer(ClusterState state, int index) {
    History.Builder history = state.editHeader().getHistoryBuilder();
    if (Histories.hasRetainingLevel(state.getHeader())
        && history.getConsumers(index).getName().equals(Limits.INDEX_CONSUMER_NAME)) {
      history.setHasDeletedIndexConsumer(true);
    }
    history.removeConsumers(index);
  }

  private static void setSettings(ClusterState state, HistorySettings settings) {
    History.Builder history = state.getHeader().getHistory().toBuilder();
    // Without a deployment there is no instance.
    if (history.getSettings().getLevel() == Level.LEVEL_UNSPECIFIED
        && settings.getLevel() != Level.LEVEL_UNSPECIFIED
        && state.getHeader().getDeploymentCount() > 0) {
      if (Histories.hasRetainingLevel(state.getHeader())) {
        history.setRestartCheckpoint(state.getHeader().getCheckpoint());
      } else {
        EventRetention.restartEvents(state, history);
      }
    }
    if (Histories.hasRetainingLevel(state.getHeader()) && history.getSettings().hasIndexNodeId()) {
      history.addFormerIndexNodeIds(history.getSettings().getIndexNodeId());
    }
    state.editHeader().setHistory(history.setSettings(settings));
    removeFormerIndexNodes(state, nodeId -> nodeId == settings.getIndexNodeId());
  }

  private static void addFormerIndexNode(ClusterState state, int nodeId) throws RefusalException {
    requireCondition(
        Histories.isUnlistedIndexNode(state.getHeader(), nodeId)
            && state.findMember(nodeId) != null,
        "node " + nodeId + " cannot become a former node of the index");
    state.editHeader().getHistoryBuilder().addFormerIndexNodeIds(nodeId);
  }

  private static void finishIndexCopy(ClusterState state, HistoryOperation.FinishIndexCopy copy)
      throws RefusalException {
    requireCondition(
        copy.getTargetNodeId() == state.getHeader().getHistory().getSettings().getIndexNodeId(),
        "the index has left node " + copy.getTargetNodeId());
    removeFormerIndexNodes(state, nodeId -> nodeId == copy.getSourceNodeId());
  }

  private static void removeFormerIndexNodes(ClusterState state, IntPredicate isRemoved) {
    List<Integer> nodeIds =
        new ArrayList<>(state.getHeader().getHistory().getFormerIndexNodeIdsList());
    if (nodeIds.removeIf(isRemoved::test)) {
      state
          .editHeader()
          .getHistoryBuilder()
          .clearFormerIndexNodeIds()
          .addAllFormerIndexNodeIds(nodeIds);
    }
  }

  /**
   * The acknowledged cursor does not advance, because the consumer has not learned of the gap yet.
   * It goes back before the events that the consumer will discard, so that a restart repeats them.
   */
  private static void openGap(
      ClusterState state, HistoryOperation.OpenGap request, ControlResponse.Builder response)
      throws RefusalException {
    MetadataOrBuilder metadata = state.getHeader();
    Gap.Builder gap = Gap.newBuilder().setCause(request.getCause());
    Cursor cursor = request.getCursor();
    if (request.hasCursor() && !Lineage.containsCursor(metadata, cursor)) {
      requireCondition(
          Lineage.isRelatedCursor(metadata, cursor),
          "the cursor is from a cluster that this one was not restored from, and that has no common ancestor with it");
      Lineage.findSharedCheckpoint(metadata, cursor)
          .ifPresentOrElse(
              shared -> gap.setCause(Gap.Cause.RESTORED).setRestoredCheckpoint(shared),
              () -> gap.setCause(Gap.Cause.EXPIRED));
    } else if (request.getHasUndoneEvent()) {
      gap.setRestoredCheckpoint(cursor.getCheckpoint());
    } else if (request.getCause() == Gap.Cause.RESTORED) {
      return;
    }
    long deletedCheckpoint = metadata.getHistory().getDeletedCheckpoint();
    long checkpoint = Math.max(deletedCheckpoint, gap.getRestoredCheckpoint());
    long snapshotCheckpoint = metadata.getHistory().getRestartCheckpoint();
    if (gap.getCause() == Gap.Cause.EXPIRED) {
      checkpoint =
          Histories.hasRetainingLevel(metadata)
              ? Math.max(checkpoint, Math.min(cursor.getCheckpoint(), metadata.getCheckpoint()))
              : metadata.getCheckpoint();
      // Some slots may have been read beyond the gap, through the snapshots that would repair it.
      // A consumer that drops repeated ids needs new ones.
      if (cursor.getCheckpoint() <= deletedCheckpoint) {
        snapshotCheckpoint = metadata.getCheckpoint();
      }
    }
    snapshotCheckpoint = Math.max(snapshotCheckpoint, checkpoint);
    EventConsumerRecord.Builder consumer = editConsumer(state, request.getConsumer());
    if (gap.getCause() == Gap.Cause.RESTORED && consumer.getAcknowledgedCheckpoint() > checkpoint) {
      consumer.setAcknowledgedCheckpoint(checkpoint);
    }
    consumer
        .setRetainedCheckpoint(checkpoint)
        .setGapCheckpoint(
            metadata.getFeatureLevel() >= GAP_CHECKPOINT_FEATURE_LEVEL ? snapshotCheckpoint : 0);
    History.Builder history = state.editHeader().getHistoryBuilder();
    history
        .setSnapshotCheckpoint(Math.max(history.getSnapshotCheckpoint(), snapshotCheckpoint))
        .setSnapshotConsumer(request.getConsumer());
    EventRetention.paceSnapshots(history);
    response.setGap(gap.setCursor(Cursor.newBuilder().setCheckpoint(checkpoint)));
  }

  private static void acknowledgeCursor(ClusterState state, AcknowledgeRequest request)
      throws RefusalException {
    long checkpoint = request.getCursor().getCheckpoint();
    requireCondition(
        Lineage.containsCursor(state.getHeader(), request.getCursor()),
        "the cursor is not from this cluster's history");
    EventConsumerRecord.Builder consumer = editConsumer(state, request.getConsumer());
    if (checkpoint > consumer.getAcknowledgedCheckpoint()) {
      consumer.setAdvanceMillis(state.getHeader().getCheckpointTimeMillis());
    }
    consumer
        .setAcknowledgedCheckpoint(Math.max(consumer.getAcknowledgedCheckpoint(), checkpoint))
        .setRetainedCheckpoint(Math.max(consumer.getRetainedCheckpoint(), checkpoint));
  }

  private static EventConsumerRecord.Builder editConsumer(ClusterState state, String name)
      throws RefusalException {
    int index = findConsumerIndex(state, name);
    if (index >= 0) {
      return state.editHeader().getHistoryBuilder().getConsumersBuilder(index);
    }
    requireCondition(
        name.equals(Limits.INDEX_CONSUMER_NAME)
            || (Limits.CONSUMER_NAME.matcher(name).matches()
                && state.getHeader().getHistory().getConsumersCount() < Limits.MAX_CONSUMER_COUNT),
        "the name is invalid, or the cluster has %d consumers. Delete one with 'tierflow history delete-consumer'"
            .formatted(Limits.MAX_CONSUMER_COUNT));
    return state
        .editHeader()
        .getHistoryBuilder()
        .addConsumersBuilder()
        .setName(name)
        .setAdvanceMillis(state.getHeader().getCheckpointTimeMillis());
  }

  private static int findConsumerIndex(ClusterState state, String name) {
    List<EventConsumerRecord> consumers = state.getHeader().getHistory().getConsumersList();
    return consumers.stream().map(EventConsumerRecord::getName).toList().indexOf(name);
  }

  private static void requireCondition(boolean condition, String reason) throws RefusalException {
    if (!condition) {
      throw new RefusalException(reason);
    }
  }
}
