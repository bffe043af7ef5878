package io.tierflow.control;

import static io.tierflow.control.state.Groups.CONTROL_GROUP_ID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.control.backup.BackupCoordinator;
import io.tierflow.control.backup.CoordinatorContext;
import io.tierflow.control.backup.CutScheduler;
import io.tierflow.control.backup.RestoreCoordinator;
import io.tierflow.control.deployment.DeploymentRegistry;
import io.tierflow.control.history.EventRetention;
import io.tierflow.control.history.HistoryRules;
import io.tierflow.control.placement.FeatureLevelRules;
import io.tierflow.control.placement.HotPartitionBalancer;
import io.tierflow.control.placement.ReplicaPlanner;
import io.tierflow.control.placement.ResizeCoordinator;
import io.tierflow.control.placement.SlotMover;
import io.tierflow.control.placement.SlowLeaderBalancer;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.control.state.MetadataTable;
import io.tierflow.control.state.Timelines;
import io.tierflow.protocol.schema.ControlCallLog;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.ControlStatus;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MetadataDelta;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.BatchTrigger;
import io.tierflow.runtime.KeyValueReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The control group's state machine for one term. It executes against memory and proposes the
 * difference; no metadata and no response leaves it before the commit.
 */
final class ControlLeader {
  private static final long TICK_MILLIS = 250;
  private static final long PLAN_INTERVAL_MILLIS = 500;

  /** Each entry goes to every node, so a larger cluster collects changes for longer. */
  private static final long PROPOSAL_INTERVAL_NANOS_PER_NODE = 100_000;

  private static final long MIN_PROPOSAL_INTERVAL_NANOS = 20_000_000;

  private final LeaderSession session;
  private final ControlChannel channel;
  private final ClusterState state;
  private final ClusterStatistics statistics = new ClusterStatistics();
  private final DeploymentRegistry deployments;
  private final MetadataPublisher publisher;
  private final MemberMonitor members;
  private final PurgeWatermark watermark;
  private final TimeComparison times;
  private final CheckpointCounter checkpoints;
  private final EventRetention eventRetention;
  private final DefinitionReclaimer reclaimer;
  private final SlotMover mover;
  private final ResizeCoordinator resizes;
  private final HotPartitionBalancer hotPartitions;
  private final SlowLeaderBalancer slowLeaders;
  private final CutScheduler cuts;
  private final BackupCoordinator backups;
  private final RestoreCoordinator restores;
  private final StatusReporter status;
  private final IdempotentResponses responses;
  private final BatchTrigger proposalTrigger;
  private final Map<Integer, ControlCallLog> callLogByNode = new HashMap<>();

  /** Nodes fetch a deployment as soon as it commits, which is before the store holds it. */
  private final NavigableMap<Long, List<Deployment>> unappliedDeploymentsByIndex = new TreeMap<>();

  /** What the store holds once all proposals have committed. */
  private Metadata proposed;

  /** The version that precedes the next one. Before the first proposal, the store may lack it. */
  private Metadata sealed;

  private long elapsedMillis;
  private boolean stopped;

  /**
   * {@code committed} is the stored metadata, or a newer copy if the store is empty or restored.
   */
  ControlLeader(
      LeaderSession session,
      ControlChannel channel,
      ControlSettings settings,
      ControlStore.Contents stored,
      Metadata committed) {
    this.session = session;
    this.channel = channel;
    proposed = stored.metadata();
    state = new ClusterState(committed);
    sealed = committed;
    Timelines.beginTimeline(state, channel.createNonce());
    FeatureLevelRules.raiseToMinimum(state, settings.localMember().getFeatureLevels());
    deployments = new DeploymentRegistry(stored.deployments());
    stored.callLogs().forEach(log -> callLogByNode.put(log.getNodeId(), log));
    publisher = new MetadataPublisher(channel, session.getTerm(), committed);
    members = new MemberMonitor(state, channel, settings.replacementDelayMillis());
    watermark = new PurgeWatermark(state, channel);
    times = new TimeComparison(state);
    eventRetention = new EventRetention(state);
    checkpoints =
        new CheckpointCounter(
            state, statistics, session::getAgreedWallClockMillis, channel.context.loop());
    reclaimer =
        new DefinitionReclaimer(state, deployments, session, channel.context, this::proposeChanges);
    mover = new SlotMover(state, statistics, settings.moveBytesPerSecond());
    resizes = new ResizeCoordinator(mover);
    hotPartitions = new HotPartitionBalancer(mover, settings.hotPartitionDelayMillis());
    slowLeaders = new SlowLeaderBalancer(state, statistics);
    CoordinatorContext context =
        new CoordinatorContext(
            state,
            statistics,
            session,
            channel.context.loop(),
            channel.context.random(),
            channel.archives,
            channel.hasLease,
            deployments,
            () -> getCommittedDeployments().reader(),
            checkpoints::raiseCheckpoint,
            this::proposeRewrites);
    cuts =
        new CutScheduler(
            context,
            (nodeId, notice) ->
                channel.sendMessage(nodeId, ControlMessage.newBuilder().setCutNotice(notice)));
    backups = new BackupCoordinator(context, cuts);
    resizes.holdRetirementsWhile(backups::needsPartition);
    restores = new RestoreCoordinator(context, watermark::resetWatermark);
    status = new StatusReporter(state, statistics, resizes, backups, restores);
    RequestExecutor executor =
        new RequestExecutor(state, statistics, deployments, resizes, backups, restores, status);
    responses = new IdempotentResponses(stored.responses(), executor);
    long intervalNanos =
        Math.max(
            MIN_PROPOSAL_INTERVAL_NANOS,
            committed.getMembersCount() * PROPOSAL_INTERVAL_NANOS_PER_NODE);
    proposalTrigger =
        new BatchTrigger(channel.context.loop(), intervalNanos, this::proposeIfAccepted);
  }

  /** The first entry records this leader. Its delta makes every node send its reports. */
  void start() {
    recordControlGroup();
    checkpoints.raiseCheckpoint();
    HistoryRules.initializeHistory(state);
    backups.start();
    proposeChanges(MutationBatch.newBuilder());
    scheduleTick();
  }

  void stop() {
    stopped = true;
    backups.stop();
    restores.stop();
  }

  Metadata getCommitted() {
    return publisher.getCommitted();
  }

  void sendSnapshot(int nodeId) {
    channel.sendMessage(
        nodeId,
        ControlMessage.newBuilder()
            .setUpdate(
                ControlMessage.Update.newBuilder()
                    .setTerm(session.getTerm())
                    .setSnapshot(getCommitted())));
  }

  /** The reader may be used on any thread. */
  DeploymentSender.Source getCommittedDeployments() {
    KeyValueReader store = session.getStore();
    Map<Long, Deployment> unappliedBySequence = new HashMap<>();
    unappliedDeploymentsByIndex.values().stream()
        .flatMap(List::stream)
        .forEach(deployment -> unappliedBySequence.put(deployment.getSequence(), deployment));
    return new DeploymentSender.Source(
        publisher.getCommitted().getDeploymentCount(),
        sequence ->
            unappliedBySequence.containsKey(sequence)
                ? unappliedBySequence.get(sequence)
                : ControlStore.readDeployment(store, sequence));
  }

  void onSessionProgress() {
    unappliedDeploymentsByIndex.headMap(session.getAppliedIndex(), true).clear();
    recordControlGroup();
    requestProposal();
  }

  void onConnectionReset(int nodeId) {
    members.onConnectionReset(nodeId);
  }

  void onHeartbeat(int nodeId, ControlMessage.Heartbeat heartbeat) {
    statistics.putDisk(
        ControlStatus.Disk.newBuilder()
            .setNodeId(nodeId)
            .setUsableBytes(heartbeat.getUsableBytes())
            .setTotalBytes(heartbeat.getTotalBytes())
            .build());
    statistics.putHealth(nodeId, heartbeat.getHealth());
    statistics.putIgnoredStep(nodeId, heartbeat.getIgnoredStepMillis());
    cuts.onHeartbeat(nodeId, heartbeat);
    if (members.onHeartbeat(nodeId, heartbeat)) {
      planReplicas();
    }
    heartbeat.getReportsList().forEach(report -> applyReport(nodeId, heartbeat, report));
    state.recordLedPartitions(
        nodeId,
        heartbeat.getReportsList().stream()
            .map(tagged -> tagged.getReport().getGroupId())
            .collect(Collectors.toSet()));
    requestProposal();
    ControlMessage.Update.Builder answer =
        ControlMessage.Update.newBuilder()
            .setChallenge(members.getChallenge(nodeId))
            .setPurgeRound(watermark.getRound());
    if (getCommitted().getFeatureLevel() >= TimeComparison.MIN_FEATURE_LEVEL) {
      answer.setLeaderMillis(channel.getNowMillis());
    }
    publisher.answerHeartbeat(nodeId, heartbeat.getMetadataIndex(), answer);
  }

  /** The caller repeats a call that is dropped here. */
  void onCall(int nodeId, ControlMessage.Call call) {
    if (!session.isAcceptingProposals()) {
      return;
    }
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    ControlMessage.CallReply reply =
        RequestExecutor.isReadOnly(call.getRequest())
            ? executeCall(call, batch)
            : executeOnce(nodeId, call, batch);
    if (reply != null) {
      proposeChanges(batch);
      session.confirmLeadership(
          () -> channel.sendMessage(nodeId, ControlMessage.newBuilder().setCallReply(reply)));
    }
  }

  /** Records refusals too: otherwise a delayed repeat could succeed after the caller's refusal. */
  private ControlMessage.@Nullable CallReply executeOnce(
      int nodeId, ControlMessage.Call call, MutationBatch.Builder batch) {
    ControlCallLog log = callLogByNode.getOrDefault(nodeId, ControlCallLog.getDefaultInstance());
    if (log.getIncarnation() != call.getIncarnation()) {
      if (!members.consumeChallenge(nodeId, call.getChallenge())) {
        return null;
      }
      log =
          ControlCallLog.newBuilder()
              .setNodeId(nodeId)
              .setIncarnation(call.getIncarnation())
              .build();
    }
    long lowestPendingId = Math.max(log.getLowestPendingId(), call.getLowestPendingId());
    if (call.getCallId() < lowestPendingId) {
      return null;
    }
    ControlCallLog.Builder updated =
        log.toBuilder().setLowestPendingId(lowestPendingId).clearReplies();
    for (ControlMessage.CallReply stored : log.getRepliesList()) {
      if (stored.getCallId() == call.getCallId()) {
        return stored;
      } else if (stored.getCallId() >= lowestPendingId) {
        updated.addReplies(stored);
      }
    }
    ControlMessage.CallReply reply = executeCall(call, batch);
    log = updated.addReplies(reply).build();
    callLogByNode.put(nodeId, log);
    ControlStore.putCallLog(batch, log);
    return reply;
  }

  private ControlMessage.CallReply executeCall(
      ControlMessage.Call call, MutationBatch.Builder batch) {
    return ControlMessage.CallReply.newBuilder()
        .setIncarnation(call.getIncarnation())
        .setCallId(call.getCallId())
        .setResponse(responses.executeRequest(call.getRequest(), elapsedMillis, batch))
        .build();
  }

  private void applyReport(
      int nodeId, ControlMessage.Heartbeat heartbeat, ControlMessage.Report tagged) {
    GroupReport report = tagged.getReport();
    Group group = state.findGroup(report.getGroupId());
    if (group != null
        && Groups.isLivePartition(group)
        && report.getTerm() >= group.getLeaderTerm()
        && statistics.offerReport(report)) {
      state.putGroup(LeaderRecord.mergeReport(group, nodeId, report));
      mover.applyReport(report);
      eventRetention.addReport(report);
      watermark.addReport(report, tagged.getPurgeRound());
      times.addReport(report, heartbeat, channel.getNowMillis());
      reclaimer.addReferences(report.getReferences());
      backups.onReport(report);
    }
  }

  private void recordControlGroup() {
    GroupReport report =
        GroupReport.newBuilder()
            .setTerm(session.getTerm())
            .setCommitted(session.getCommittedAssignment())
            .build();
    // The planner reads the removals of intermediate steps. Term 0 keeps it out of the status.
    statistics.offerReport(report.toBuilder().clearTerm().build());
    state.putGroup(
        LeaderRecord.mergeReport(
            state.getGroup(CONTROL_GROUP_ID), channel.context.nodeId(), report));
  }

  private void scheduleTick() {
    channel.context.loop().schedule(MILLISECONDS.toNanos(TICK_MILLIS), this::onTick);
  }

  private void onTick() {
    if (stopped) {
      return;
    }
    long startNanos = channel.context.loop().getMonotonicNanos();
    scheduleTick();
    elapsedMillis += TICK_MILLIS;
    members.onTick(TICK_MILLIS);
    times.onTick(TICK_MILLIS);
    long previousCheckpoint = state.getHeader().getCheckpoint();
    boolean hasRoundEnded = watermark.onTick(TICK_MILLIS);
    if (cuts.hasAnnouncedCut()) {
      checkpoints.skipTick(TICK_MILLIS);
    } else if (hasRoundEnded) {
      // Both have the same period. In one entry, the checkpoint adds no write to an idle cluster.
      checkpoints.raiseCheckpoint();
    } else {
      checkpoints.onTick(TICK_MILLIS);
    }
    cuts.onTick(TICK_MILLIS, startNanos);
    backups.onTick(TICK_MILLIS);
    if (state.getHeader().getCheckpoint() > previousCheckpoint) {
      eventRetention.applyLimits();
      HistoryRules.planIndexNode(state, members::isNodeDead);
    }
    restores.onTick(TICK_MILLIS);
    if (!backups.needsDeployments() && !restores.isInProgress()) {
      reclaimer.onTick(TICK_MILLIS);
    }
    status.onTick(TICK_MILLIS);
    if (elapsedMillis % PLAN_INTERVAL_MILLIS == 0) {
      planReplicas();
      resizes.advanceResize();
    }
    if (elapsedMillis % SlowLeaderBalancer.SAMPLE_INTERVAL_MILLIS == 0) {
      slowLeaders.sampleLoad();
    }
    if (elapsedMillis % HotPartitionBalancer.SAMPLE_INTERVAL_MILLIS == 0
        && !restores.isInProgress()) {
      hotPartitions.sampleLoad();
    }
    if (responses.hasExpired(elapsedMillis) && session.isAcceptingProposals()) {
      proposeChanges(responses.deleteExpired(elapsedMillis));
    }
    requestProposal();
  }

  private void planReplicas() {
    statistics.setSuspectedNodeIds(members.getSuspectedNodeIds());
    ReplicaPlanner.planReplicas(state, statistics, members::isNodeDead);
  }

  private void requestProposal() {
    if (state.hasChanges()) {
      proposalTrigger.requestRun();
    }
  }

  private void proposeIfAccepted() {
    if (!stopped && session.isAcceptingProposals()) {
      proposeChanges(MutationBatch.newBuilder());
    }
  }

  private void proposeRewrites(List<Deployment> rewritten) {
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    rewritten.forEach(deployment -> ControlStore.replaceDeployment(batch, deployment));
    proposeChanges(batch);
  }

  /** Proposes {@code batch} and the changes of the state as one entry. */
  private void proposeChanges(MutationBatch.Builder batch) {
    if (!state.hasChanges()) {
      if (batch.getMutationsCount() > 0) {
        session.proposeEntry(batch.build());
      }
      return;
    }
    // The entry that completes a move also starts the next. A new leader first waits for sizes.
    if (elapsedMillis > 0) {
      resizes.advanceMoves();
    }
    Metadata result = state.sealChanges();
    MetadataDelta delta = MetadataTable.computeDelta(sealed, result);
    ControlStore.putDelta(
        batch,
        proposed.getIndex() == sealed.getIndex()
            ? delta
            : MetadataTable.computeDelta(proposed, result));
    sealed = result;
    List<Deployment> added = deployments.takeUnstoredEntries();
    added.forEach(deployment -> ControlStore.putDeployment(batch, deployment));
    proposed = result;
    long index = session.proposeEntry(batch.build());
    if (!added.isEmpty()) {
      unappliedDeploymentsByIndex.put(index, added);
    }
    session.confirmLeadership(() -> {
      publisher.publishDelta(result, delta);
      cuts.onCommitted(result.getCheckpoint());
    });
  }
}
