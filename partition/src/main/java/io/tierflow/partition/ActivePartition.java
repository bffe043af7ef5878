package io.tierflow.partition;

import io.tierflow.engine.api.Engine;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.partition.backup.ArchiveSource;
import io.tierflow.partition.backup.BackupSource;
import io.tierflow.partition.backup.PrimaryFence;
import io.tierflow.partition.backup.RestoreTarget;
import io.tierflow.partition.command.PartitionEngineHost;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.command.RequestIntake;
import io.tierflow.partition.command.SlotLoadCounter;
import io.tierflow.partition.event.PartitionEvents;
import io.tierflow.partition.handoff.HandoffSource;
import io.tierflow.partition.handoff.HandoffTarget;
import io.tierflow.partition.handoff.SlotMapCheck;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.ReferenceScan;
import io.tierflow.protocol.schema.RequestBatch;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.runtime.BatchTrigger;
import io.tierflow.runtime.KeyValueStore;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A running engine with its request intake, handoffs and reports, for one term. */
final class ActivePartition {
  private static final long REPORT_INTERVAL_MILLIS = 1000;

  /**
   * An idle partition commits its time at least this often, so that the purge watermark advances.
   * The entries for new checkpoints usually suffice.
   */
  private static final long IDLE_COMMIT_INTERVAL_MILLIS = 5000;

  private final PartitionState state;
  private final Engine engine;
  private final SlotLoadCounter loadCounter;
  private final RequestIntake intake;
  private final DeploymentInstaller deployments;
  private final HandoffSource handoffSource;
  private final HandoffTarget handoffTarget;
  private final BackupSource backupSource;
  private final ArchiveSource archiveSource;
  private final PrimaryFence fence;
  private final RestoreTarget restoreTarget;
  private final DictionaryRemover dictionaryRemover;
  private final PartitionEvents events;
  private final BatchTrigger reportTrigger;
  private List<SlotMove> outgoingMoves = List.of();
  private List<SlotMove> incomingMoves = List.of();
  private @Nullable ReferenceScanner referenceScanner;
  private long reportSequence;
  private long nextReportMillis;
  private long reportedAssignmentEpoch;
  private StateSize stateSize = new StateSize(0, 0);
  private long recordedDeploymentSequence;

  private record StateSize(long storedBytes, long savedBytes) {}

  ActivePartition(PartitionState state) {
    this.state = state;
    PartitionEngineHost host = new PartitionEngineHost(state);
    engine = state.environment.engineFactory.apply(host);
    events = new PartitionEvents(state, host, engine);
    loadCounter = new SlotLoadCounter(state.environment.getMonotonicMillis());
    intake = new RequestIntake(state, engine, loadCounter);
    reportTrigger = new BatchTrigger(state.environment.context.loop(), 0, this::sendReport);
    fence = new PrimaryFence(state);
    deployments =
        new DeploymentInstaller(
            state, engine, fence::isServing, this::isReleasing, reportTrigger::requestRun);
    dictionaryRemover = new DictionaryRemover(state);
    handoffSource =
        new HandoffSource(
            state, engine, deployments::areDeploymentsEffective, reportTrigger::requestRun);
    handoffTarget = new HandoffTarget(state, engine, reportTrigger::requestRun);
    backupSource =
        new BackupSource(state, deployments::hasPendingReclamation, reportTrigger::requestRun);
    archiveSource = new ArchiveSource(state, reportTrigger::requestRun);
    restoreTarget = new RestoreTarget(state, engine, reportTrigger::requestRun);
  }

  void start() {
    state.clock.setOffsetListener(() -> {
      state.pipeline.requestHeaderWrite();
      engine.onTimeOffsetsChanged();
    });
    state.directory.getServingRanges().forEach(engine::onSlotsAcquired);
    onMetadataChanged();
    reportTrigger.requestRun();
  }

  void stop() {
    state.ended = true;
    state.scheduler.stop();
    handoffSource.close();
    backupSource.close();
    archiveSource.close();
    restoreTarget.close();
    deployments.close();
    closeReferenceScanner();
  }

  EngineStatus getStatus() {
    return new EngineStatus(
        state.getPartitionId(),
        state.leader.getTerm(),
        state.directory.getServingSlotCount(),
        state.scheduler.getCommandCount(),
        engine.estimateJobBacklog(),
        engine.estimateJobBacklogByType(),
        findLargestTimeOffsetMillis(),
        engine.getPurgeBoundMillis(),
        engine.getLongestOutboxWaitMillis(),
        state.scheduler.getRecentFailure());
  }

  OptionalLong getUnverifiedMillis() {
    return state.clock.getUnverifiedMillis();
  }

  private long findLargestTimeOffsetMillis() {
    return state.directory.getServingRanges().stream()
        .flatMapToInt(slots -> IntStream.range(slots.getStart(), slots.getEnd()))
        .mapToLong(state.counters.timeOffsets::getOffsetMillis)
        .reduce(0, (first, second) -> Math.abs(first) >= Math.abs(second) ? first : second);
  }

  /**
   * False while a restored log lacks deployments that were acknowledged without it, and for
   * requests while a standby may have taken over.
   */
  boolean isAcceptingMessage(Envelope envelope) {
    return state.counters.deploymentSequence >= recordedDeploymentSequence
        && (fence.isServing() || !envelope.hasRequests());
  }

  void onMessage(int fromNodeId, Envelope envelope) {
    endAnnouncedCut(envelope.getCheckpoint());
    if (state.counters.causalContext.mergeEnvelope(envelope)) {
      state.pipeline.requestHeaderWrite();
    }
    // Requests get their refusals. The other senders repeat their messages.
    if (state.counters.isRestoring && !envelope.hasRequests()) {
      return;
    }
    if (envelope.hasRequests()) {
      RequestBatch batch = envelope.getRequests();
      engine.recordGatewayContact(new GatewayId(fromNodeId, batch.getGatewayIncarnation()));
      intake.acceptRequests(fromNodeId, batch);
    } else if (envelope.hasSlotCommands()) {
      intake.acceptSlotCommands(fromNodeId, envelope.getSlotCommands());
    } else if (envelope.hasEventQuery()) {
      events.onQuery(fromNodeId, envelope.getEventQuery());
    } else if (envelope.getHandoff().hasChunk()) {
      handoffTarget.onChunk(fromNodeId, envelope.getHandoff().getChunk());
    } else {
      handoffSource.onAck(envelope.getHandoff().getAck());
    }
  }

  private void endAnnouncedCut(long nextCheckpoint) {
    if (state.pipeline.endAnnouncedCut(nextCheckpoint)) {
      state.scheduler.requestRun();
    }
  }

  int getQueuedCommandCount() {
    return state.scheduler.getCommandCount();
  }

  void onMetadataChanged() {
    endAnnouncedCut(state.environment.metadata.getCheckpoint());
    if (state.counters.causalContext.mergeMetadata(state.environment.metadata)) {
      state.pipeline.requestHeaderWrite();
    }
    SlotMapCheck.applyMissedMoves(state, engine);
    recordedDeploymentSequence =
        state.environment.metadata.getGroupsList().stream()
            .filter(group -> group.getGroupId() == state.getPartitionId())
            .mapToLong(Group::getDeploymentSequence)
            .findFirst()
            .orElse(0);
    List<SlotMove> moves = state.environment.metadata.getMovesList();
    int partitionId = state.getPartitionId();
    outgoingMoves =
        moves.stream().filter(move -> move.getSourcePartitionId() == partitionId).toList();
    incomingMoves =
        moves.stream().filter(move -> move.getTargetPartitionId() == partitionId).toList();
    advanceControlOrders();
    if (!outgoingMoves.isEmpty() || !incomingMoves.isEmpty()) {
      reportTrigger.requestRun();
    }
  }

  void onRoutingChanged() {
    engine.onRoutingChanged();
  }

  void onLeaderChanged(int partitionId) {
    engine.onLeaderChanged(partitionId);
    handoffSource.onLeaderChanged();
  }

  void onConnectionReset(int nodeId) {
    engine.suspendJobDemand(nodeId);
  }

  void onSessionProgress() {
    state.clock.recordNewReplicas();
    state.pipeline.runAppliedActions();
    state.scheduler.requestRun();
    archiveSource.onSessionProgress();
    if (state.counters.isRestoring) {
      restoreTarget.advanceRestore();
    }
    if (state.pipeline.hasPendingBatch()) {
      state.environment.proposalTrigger.requestRun();
    }
  }

  void proposeBatch() {
    state.pipeline.proposeBatch();
    state.pipeline.runAppliedActions();
  }

  void onTick(long cacheBytes) {
    if (state.clock.advanceTime()) {
      state.scheduler.requestRun();
    }
    state.openCalls.removeAbandonedSearches(state.environment.getMonotonicMillis());
    state.overlay.evictCells(state.session.getAppliedIndex(), cacheBytes);
    // Without a commit in sight, background work would only fill the queues.
    if (!state.session.isAcceptingProposals()) {
      return;
    }
    if (fence.isServing()) {
      engine.onTick();
    }
    advanceControlOrders();
    advanceReferenceScan();
    if (!state.counters.isRestoring) {
      events.onTick();
    }
    dictionaryRemover.onTick(stateSize.storedBytes());
    long nowMillis = state.environment.getMonotonicMillis();
    if (nowMillis >= nextReportMillis) {
      nextReportMillis = nowMillis + REPORT_INTERVAL_MILLIS;
      loadCounter.completeWindow(nowMillis, state.scheduler.getBusyNanos());
      KeyValueStore store = state.session.getStore();
      state.runInBackground(
          () -> new StateSize(store.estimateSizeBytes(), store.estimateSavedBytes()),
          size -> stateSize = size);
      reportTrigger.requestRun();
    } else if (state.session.getCommittedAssignment().getEpoch() != reportedAssignmentEpoch) {
      reportTrigger.requestRun();
    }
  }

  private boolean isReleasing(SlotMove move) {
    return handoffSource.isReleasing(move);
  }

  private void advanceControlOrders() {
    restoreTarget.advanceRestore();
    backupSource.advanceBackup();
    fence.advanceFence();
    archiveSource.advanceArchive();
    // An installation acknowledges a deployment. The archive waits for those of reclamations.
    if (fence.isServing() || deployments.hasPendingReclamation()) {
      deployments.installNextDeployment();
    }
    if (state.session.isAcceptingProposals() && !state.counters.isRestoring) {
      // A reclamation decides whether a handoff includes the definitions.
      if (outgoingMoves.isEmpty() || !deployments.hasPendingReclamation()) {
        handoffSource.advanceMoves(outgoingMoves);
      }
      incomingMoves.forEach(handoffTarget::advanceMove);
    }
  }

  private void advanceReferenceScan() {
    ReferenceScan scan = state.environment.metadata.getReferenceScan();
    if (referenceScanner != null && referenceScanner.getScanId() != scan.getId()) {
      closeReferenceScanner();
    }
    if (referenceScanner != null) {
      referenceScanner.onTick();
    } else if (scan.getId() != 0) {
      referenceScanner = new ReferenceScanner(state, engine, scan, reportTrigger::requestRun);
    }
  }

  private void closeReferenceScanner() {
    if (referenceScanner != null) {
      referenceScanner.close();
      referenceScanner = null;
    }
  }

  /** Describes the state with its uncommitted changes, and sends the report after their commit. */
  private void sendReport() {
    if (state.ended) {
      return;
    }
    long committedTimeMillis = state.pipeline.getProposedTimeMillis();
    if (Math.abs(state.counters.timeMillis - committedTimeMillis) >= IDLE_COMMIT_INTERVAL_MILLIS) {
      state.pipeline.requestHeaderWrite();
      committedTimeMillis = state.counters.timeMillis;
    }
    Assignment assignment = state.session.getCommittedAssignment();
    reportedAssignmentEpoch = assignment.getEpoch();
    GroupReport.Builder builder =
        loadCounter.getLoad().toBuilder()
            .setGroupId(state.getPartitionId())
            .setTerm(state.leader.getTerm())
            .setSequence(++reportSequence)
            .setCommitted(assignment)
            .setDeploymentSequence(deployments.getEffectiveSequence())
            .setDeploymentFailure(deployments.getFailure())
            .setPurgeBoundMillis(
                state.counters.isRestoring
                    ? 0
                    : Math.min(engine.getPurgeBoundMillis(), committedTimeMillis))
            .setIsCongested(state.environment.congestion.wasRecentlyCongested())
            .setCheckpoint(state.counters.causalContext.getCheckpoint())
            .setEventBytes(state.eventBuffer.getWrittenBytes())
            .setStateBytes(stateSize.storedBytes())
            .setSavedStateBytes(stateSize.savedBytes());
    boolean isLevelFive = state.counters.causalContext.getFeatureLevel() >= 5;
    if (!isLevelFive) {
      builder.clearBusyMicrosPerSecond().clearSavedStateBytes();
    }
    Optional.ofNullable(referenceScanner)
        .map(ReferenceScanner::getResult)
        .ifPresent(builder::setReferences);
    backupSource.createReport().ifPresent(builder::setBackup);
    archiveSource.createReport().ifPresent(builder::setArchive);
    restoreTarget.createReport().ifPresent(builder::setRestore);
    outgoingMoves.forEach(move -> builder.addMoves(handoffSource.createReport(move)));
    incomingMoves.forEach(move -> builder.addMoves(handoffTarget.createReport(move)));
    state.runAfterCommit(() -> {
      // With a time from before the commit, a slow commit would look like a late clock.
      builder.setTimeMillis(isLevelFive ? state.counters.timeMillis : 0);
      state.environment.reportSink.reportGroup(builder.build());
    });
  }
}
