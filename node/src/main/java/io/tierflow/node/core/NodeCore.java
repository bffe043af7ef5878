package io.tierflow.node.core;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.archive.ArchiveLease;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.control.ControlDisk;
import io.tierflow.control.ControlPlane;
import io.tierflow.control.state.Groups;
import io.tierflow.engine.WorkflowEngine;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.event.EventReaders;
import io.tierflow.node.health.HealthMonitor;
import io.tierflow.node.relay.RelayNetwork;
import io.tierflow.node.replica.CoreSettings;
import io.tierflow.node.replica.NodeDisk;
import io.tierflow.node.replica.ReplicaLoop;
import io.tierflow.node.replica.ReplicaLoops;
import io.tierflow.node.status.ClusterHealthTracker;
import io.tierflow.node.status.StatusCollector;
import io.tierflow.partition.host.PartitionObserver;
import io.tierflow.protocol.Fencing;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ClusterViewRequest;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.protocol.schema.StatusQuery;
import io.tierflow.protocol.schema.Traffic;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.api.MetadataConfirmation;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.host.ReplicaHost;
import io.tierflow.raft.policy.ReplicaMemory;
import io.tierflow.raft.policy.SnapshotRateLimiter;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * All deterministic components of one node, and the dispatch of messages and metadata among them.
 * Confined to the main event loop. The process and the simulator both run this class.
 */
public final class NodeCore implements Network.Listener {
  /** Recovered replicas wait this long for the stored metadata, which balances the loops. */
  private static final long METADATA_TIMEOUT_NANOS = 200_000_000;

  private static final long CATCH_UP_POLL_NANOS = 200_000_000;
  private static final long HEARD_TIMEOUT_NANOS = 1_000_000_000;

  /** These change nothing on the sender's word, or are filtered by the control plane. */
  private static final Set<Envelope.BodyCase> ACCEPTED_FROM_ANY_NODE =
      EnumSet.of(
          Envelope.BodyCase.CONTROL, Envelope.BodyCase.REQUESTS, Envelope.BodyCase.STATUS_QUERY);

  private final LoopContext context;
  private final RelayNetwork relay;
  private final ReplicaLoops replicaLoops;
  private final ControlPlane control;
  private final GatewayCore gateway;
  private final EventReaders eventReaders;
  private final StatusCollector statusCollector;
  private final ClusterHealthTracker clusterHealth;
  private final HealthMonitor healthMonitor;
  private final RecoveryCommands recoveryCommands;
  private final long diskId;
  private final int maxFeatureLevel;
  private final String grpcAddress;
  private final List<Consumer<Metadata>> metadataListeners = new ArrayList<>();
  private final Map<Integer, Long> lastProbeNanosByNode = new TreeMap<>();
  private Metadata metadata = Metadata.getDefaultInstance();
  private Set<Integer> nearlyFullNodeIds = Set.of();
  private Set<Integer> exhaustedNodeIds = Set.of();
  private boolean diskNearlyFull;
  private boolean warmingUp;
  private boolean hasLedPartition;
  private Supplier<Traffic> trafficSource = Traffic::getDefaultInstance;
  private Supplier<List<String>> damageSource = List::of;
  private Supplier<String> indexStallSource = () -> "";
  private IntConsumer featureLevelListener = _ -> {};
  private Runnable surgeListener = () -> {};
  private int stalledLoopCount;

  /** The first of {@code contexts} is the main loop. {@code observer} runs on any of them. */
  public NodeCore(
      List<LoopContext> contexts,
      CoreSettings settings,
      NodeDisk disk,
      ProcessCache processes,
      PartitionObserver observer) {
    relay = new RelayNetwork(contexts.getFirst(), this::dispatchEnvelope);
    context = contexts.getFirst().withNetwork(relay);
    grpcAddress = settings.control().localMember().getGrpcAddress();
    gateway = new GatewayCore(context, settings.gateway());
    control =
        new ControlPlane(
            context,
            settings.control(),
            new ControlDisk(
                disk.metadataFiles(),
                disk.log().getDiskId(),
                disk.hasQuarantinedDisk(),
                disk.log().getToken()),
            this::onMetadata,
            gateway::updateRouting,
            this::onRecordConfirmed);
    eventReaders =
        new EventReaders(
            context, gateway::getRoutingMetadata, gateway::getLeader, control::submitRequest);
    ReplicaLoop.NodeLimits limits =
        new ReplicaLoop.NodeLimits(
            new SnapshotRateLimiter(settings.raft().snapshotBytesPerSecond()), new ReplicaMemory());
    List<ReplicaLoop> loops = new ArrayList<>();
    for (LoopContext loopContext : contexts) {
      loops.add(
          new ReplicaLoop(
              loopContext.withNetwork(relay),
              context.loop(),
              settings,
              disk,
              limits,
              host ->
                  new WorkflowEngine(
                      host, processes, control.getDeploymentReader(), settings.engine()),
              observer,
              new ReplicaEvents()));
    }
    replicaLoops =
        new ReplicaLoops(context.nodeId(), List.copyOf(loops), disk.log().getRecoveredGroupIds());
    clusterHealth = new ClusterHealthTracker(context);
    healthMonitor =
        new HealthMonitor(
            context,
            settings.health(),
            replicaLoops,
            gateway.getAdmissionGates()::isClusterOverloaded,
            this::onHealthChanged);
    diskId = disk.log().getDiskId();
    maxFeatureLevel = settings.getFeatureLevels().getMax();
    statusCollector = new StatusCollector(context, control, this::getMetadata);
    recoveryCommands = new RecoveryCommands(context, statusCollector, control, replicaLoops);
  }

  public void start() {
    relay.start();
    healthMonitor.start();
    control.start(() -> context.loop().schedule(METADATA_TIMEOUT_NANOS, replicaLoops::start));
  }

  /** From now on, the node asks for its share of the workers whenever it becomes ready. */
  public void startBalancingWorkers(BooleanSupplier isReady) {
    ClusterViewRequest request = ClusterViewRequest.getDefaultInstance();
    new WorkerBalancer(context, isReady, callback -> collectClusterView(request, callback))
        .checkReadiness();
  }

  public GatewayCore getGateway() {
    return gateway;
  }

  public EventReaders getEventReaders() {
    return eventReaders;
  }

  public ControlPlane getControlPlane() {
    return control;
  }

  public RecoveryCommands getRecoveryCommands() {
    return recoveryCommands;
  }

  public int getNodeId() {
    return context.nodeId();
  }

  public ClusterHealthTracker getClusterHealth() {
    return clusterHealth;
  }

  /** Whether the metadata lists this node with its current disk. */
  public boolean isRecordedMember() {
    return metadata.getMembersList().stream()
        .anyMatch(member -> member.getNodeId() == context.nodeId() && member.getDiskId() == diskId);
  }

  public ReplicaLoops getReplicaLoops() {
    return replicaLoops;
  }

  /** Whether this process has been the leader of any partition. */
  public boolean hasLedPartition() {
    return hasLedPartition;
  }

  /** Has cluster id 0 until the node has joined a cluster. */
  public Metadata getMetadata() {
    return metadata;
  }

  /**
   * While the disk is nearly full, the partitions on this node refuse new instances and messages.
   */
  public void setDiskUsage(long usableBytes, long totalBytes, boolean nearlyFull) {
    diskNearlyFull = nearlyFull;
    control.setDiskUsage(usableBytes, totalBytes);
    control.setDiskNearlyFull(nearlyFull);
    clusterHealth.setDiskNearlyFull(nearlyFull);
    replicaLoops.runOnPartitionLoops(loop -> loop.getPartitions().setDiskNearlyFull(nearlyFull));
  }

  void setDiskExhausted(boolean isExhausted) {
    clusterHealth.setDiskExhausted(isExhausted);
    replicaLoops.runOnPartitionLoops(loop -> loop.getPartitions().setDiskExhausted(isExhausted));
  }

  void setRewriteDiskBytes(long byteCount) {
    clusterHealth.setRewriteDiskBytes(byteCount);
    Map<Integer, Long> peerBytesByNode = clusterHealth.getRewriteDiskBytesByNode();
    replicaLoops.runOnPartitionLoops(loop -> {
      loop.getPartitions().setRewriteDiskBytes(byteCount);
      loop.getPartitions().setPeerRewriteDiskBytes(peerBytesByNode);
    });
  }

  public HealthMonitor getHealthMonitor() {
    return healthMonitor;
  }

  /** During the warm-up, the node serves calls but reports that it is not ready. */
  public void setWarmingUp(boolean isWarmingUp) {
    if (warmingUp && !isWarmingUp) {
      surgeListener.run();
    }

    warmingUp = isWarmingUp;
    gateway.setWarmingUp(warmingUp);
  }

  public boolean isWarmingUp() {
    return warmingUp;
  }

  /** {@code listener} receives each new feature level once the node's stored metadata has it. */
  public void setFeatureLevelListener(IntConsumer listener) {
    featureLevelListener = listener;
  }

  /** {@code listener} runs when this node is about to get leaderships or another node's clients. */
  public void setSurgeListener(Runnable listener) {
    surgeListener = listener;
  }

  /** Call before {@link #start}. */
  public void setArchiveAccess(ArchiveAccess archives) {
    ArchiveLease lease = new ArchiveLease(context.loop(), archives);
    control.setArchiveAccess(archives, lease::isValid);
    addMetadataListener(lease::onMetadata);
    gateway.setLeaseCheck(lease::isValid);
    replicaLoops
        .getLoops()
        .forEach(loop ->
            loop.getPartitions()
                .setArchiveAccess(archives, lease::isValid, control.getCutNotices()));
  }

  /** {@code listener} receives each version once it is stored. */
  public void addMetadataListener(Consumer<Metadata> listener) {
    metadataListeners.add(listener);
  }

  public void setDamageSource(Supplier<List<String>> source) {
    damageSource = source;
  }

  public void setIndexStallSource(Supplier<String> source) {
    indexStallSource = source;
  }

  public void setTrafficSource(Supplier<Traffic> source) {
    trafficSource = source;
  }

  public void collectClusterView(ClusterViewRequest request, Consumer<ClusterView> callback) {
    statusCollector.collectClusterView(request, callback);
  }

  @Override
  public void onMessage(int fromNodeId, Envelope envelope) {
    relay.onMessage(fromNodeId, envelope);
  }

  /**
   * Only a member of this history may raise a feature level. A node whose build lacks the level
   * stops when it receives the metadata, and must not misread anything until then.
   */
  private boolean isAcceptable(int fromNodeId, Envelope envelope) {
    int level = envelope.getFeatureLevel();
    return (ACCEPTED_FROM_ANY_NODE.contains(envelope.getBodyCase())
            && level <= gateway.getFeatureLevel())
        || (level <= maxFeatureLevel && control.acceptSender(fromNodeId));
  }

  private void dispatchEnvelope(int fromNodeId, Envelope envelope) {
    if (!isAcceptable(fromNodeId, envelope)) {
      return;
    }
    switch (envelope.getBodyCase()) {
      case RAFT ->
          replicaLoops.runOnOwner(
              envelope.getRaft().getGroupId(),
              loop -> loop.getReplicas().onRaftMessage(fromNodeId, envelope.getRaft()));
      case HEARTBEAT ->
          replicaLoops.runOnAll(
              loop -> loop.getReplicas().onHeartbeat(fromNodeId, envelope.getHeartbeat()));
      case HEALTH_PROBE -> {
        lastProbeNanosByNode.put(fromNodeId, context.loop().getMonotonicNanos());
        healthMonitor.onProbe(fromNodeId, envelope.getHealthProbe());
      }
      case REQUESTS ->
          sendToPartition(envelope.getRequests().getPartitionId(), fromNodeId, envelope);
      case SLOT_COMMANDS ->
          sendToPartition(envelope.getSlotCommands().getPartitionId(), fromNodeId, envelope);
      case HANDOFF ->
          sendToPartition(envelope.getHandoff().getToPartitionId(), fromNodeId, envelope);
      case EVENT_QUERY ->
          sendToPartition(envelope.getEventQuery().getPartitionId(), fromNodeId, envelope);
      case EVENT_ANSWER -> eventReaders.onAnswer(envelope.getEventAnswer());
      case SEARCH_QUERY -> gateway.getSearchCalls().onQuery(fromNodeId, envelope.getSearchQuery());
      case SEARCH_ANSWER -> gateway.getSearchCalls().onAnswer(envelope.getSearchAnswer());
      case RESPONSES -> gateway.onResponses(fromNodeId, envelope);
      case LEADER -> onLeaderHint(envelope.getLeader());
      case SLOT_OWNER ->
          replicaLoops.runOnPartitionLoops(
              loop -> loop.getPartitions().onSlotOwner(envelope.getSlotOwner()));
      case CONTROL -> control.onMessage(fromNodeId, envelope.getControl());
      case STATUS_QUERY ->
          replicaLoops.collectStatus(
              local -> answerStatusQuery(fromNodeId, envelope.getStatusQuery(), local));
      case NODE_STATUS -> onNodeStatus(envelope.getNodeStatus());
      case RELOCATE_WORKERS -> gateway.relocateWorkers(envelope.getRelocateWorkers());
      case UNANSWERED_RESULTS -> gateway.onUnansweredResults(envelope.getUnansweredResults());
      case LINK_REPORT, RELAYED, PROCESS_CHECK, BODY_NOT_SET -> {}
    }
  }

  @Override
  public void onConnectionReset(int nodeId) {
    if (lastProbeNanosByNode.remove(nodeId) != null) {
      surgeListener.run();
    }
    replicaLoops.runOnAll(loop -> {
      loop.getReplicas().onConnectionReset(nodeId);
      loop.getPartitions().onConnectionReset(nodeId);
    });
    control.onConnectionReset(nodeId);
    gateway.onConnectionReset(nodeId);
  }

  /** Whether another node of this node's groups is silent, so that their commits need this one. */
  public boolean hasSilentPeer() {
    return !healthMonitor.getPeerIds().stream().allMatch(this::isHeard);
  }

  private boolean isHeard(int nodeId) {
    Long probeNanos = lastProbeNanosByNode.get(nodeId);
    return probeNanos != null
        && context.loop().getMonotonicNanos() - probeNanos < HEARD_TIMEOUT_NANOS;
  }

  private void sendToPartition(int partitionId, int fromNodeId, Envelope envelope) {
    replicaLoops.runOnOwner(
        partitionId, loop -> loop.getPartitions().onMessage(partitionId, fromNodeId, envelope));
  }

  private void onNodeStatus(NodeStatus status) {
    if (status.getQueryId() == ClusterHealthTracker.ANNOUNCEMENT_QUERY_ID) {
      clusterHealth.onAnnouncement(status);
      updateNearlyFullNodes();
      forwardLeaderHints(status);
    } else {
      statusCollector.onNodeStatus(status);
    }
  }

  /**
   * A partition sends only to the leader that it knows, and a dead one gives no hint. The node may
   * have missed {@link #announceLeadership}, and the record changes only with a control quorum.
   */
  private void forwardLeaderHints(NodeStatus announcement) {
    List<LeaderHint> hints =
        announcement.getEnginesList().stream()
            .map(engine ->
                LeaderHint.newBuilder()
                    .setGroupId(engine.getPartitionId())
                    .setTerm(engine.getTerm())
                    .setNodeId(announcement.getNodeId())
                    .build())
            .toList();
    replicaLoops.runOnPartitionLoops(loop -> hints.forEach(loop.getPartitions()::onLeaderHint));
  }

  private void onHealthChanged(NodeHealth health) {
    replicaLoops.setHealth(health);
    control.setHealth(health);
  }

  private void onLeaderHint(LeaderHint hint) {
    if (hint.getGroupId() == Groups.CONTROL_GROUP_ID) {
      control.onLeaderHint(hint);
    } else {
      replicaLoops.runOnPartitionLoops(loop -> loop.getPartitions().onLeaderHint(hint));
      gateway.onLeaderHint(hint);
      clusterHealth.recordEngine(hint.getGroupId());
    }
  }

  private void onMetadata(Metadata updated) {
    if (updated.getFeatureLevel() > metadata.getFeatureLevel()) {
      featureLevelListener.accept(updated.getFeatureLevel());
    }
    metadata = updated;
    metadataListeners.forEach(listener -> listener.accept(updated));
    relay.onMetadata(updated);
    gateway.onMetadata(updated);
    updateNearlyFullNodes();
    replicaLoops.onMetadata(updated);
    healthMonitor.onMetadata(updated);
  }

  private void updateNearlyFullNodes() {
    Set<Integer> nodeIds = clusterHealth.findNearlyFullNodeIds(metadata);
    Set<Integer> exhaustedIds = clusterHealth.findExhaustedNodeIds(nodeIds);
    if (!nodeIds.equals(nearlyFullNodeIds) || !exhaustedIds.equals(exhaustedNodeIds)) {
      nearlyFullNodeIds = nodeIds;
      exhaustedNodeIds = exhaustedIds;
      replicaLoops.runOnPartitionLoops(
          loop -> loop.getPartitions().setNearlyFullNodeIds(nodeIds, exhaustedIds));
    }
  }

  private void onRecordConfirmed(MetadataConfirmation evidence) {
    replicaLoops.onRecordConfirmed(evidence);
    if (evidence == MetadataConfirmation.CONTROL_QUORUM) {
      acceptDiskAfterCatchUp();
    }
  }

  private void acceptDiskAfterCatchUp() {
    replicaLoops.collectStatus(local -> {
      Set<Integer> caughtUpGroupIds =
          local.replicas().stream()
              .filter(replica -> replica.admitted() && replica.catchUp().caughtUp())
              .map(ReplicaStatus::groupId)
              .collect(Collectors.toSet());
      if (caughtUpGroupIds.containsAll(getAssignedGroupIds())) {
        control.acceptDisk();
      } else {
        context.loop().schedule(CATCH_UP_POLL_NANOS, this::acceptDiskAfterCatchUp);
      }
    });
  }

  /** Failover does not wait for the control tier: a new leader notifies every node directly. */
  private void announceLeadership(LeaderHint leader) {
    Envelope announcement = Envelope.newBuilder().setLeader(leader).build();
    for (Member member : metadata.getMembersList()) {
      context.network().send(member.getNodeId(), announcement);
    }
  }

  private void answerStatusQuery(int fromNodeId, StatusQuery query, ReplicaLoops.Status local) {
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setQueryId(query.getQueryId())
            .setNodeId(context.nodeId())
            .setDiskNearlyFull(diskNearlyFull)
            .addAllDiskDamages(damageSource.get())
            .setIndexStall(indexStallSource.get())
            .setWarmingUp(warmingUp)
            .setFeatureLevel(gateway.getFeatureLevel())
            .setLacksLease(
                gateway.getFeatureLevel() >= Fencing.FEATURE_LEVEL && gateway.lacksLease())
            .setStopping(gateway.isJobDeliveryStopped())
            .setHealth(healthMonitor.getHealth())
            .setDelayNanos(healthMonitor.getDelayNanos())
            .setWallClockMillis(context.loop().getWallClockMillis())
            .setIgnoredClockStepMillis(context.loop().getWallClock().getIgnoredStepMillis())
            .setDiskId(diskId)
            .setGrpcAddress(grpcAddress)
            .setDiskOutdated(control.isDiskOutdated())
            .addAllDivergedNodeIds(control.getDivergedNodeIds())
            .addAllUnlinkedNodeIds(relay.getUnlinkedNodeIds())
            .setTraffic(trafficSource.get());
    lastProbeNanosByNode.keySet().stream().filter(this::isHeard).forEach(status::addHeardNodeIds);
    if (!warmingUp && !gateway.isJobDeliveryStopped()) {
      status.setWorkers(gateway.getWorkerCounts());
    }
    status.addAllUnverifiedTimes(local.unverifiedTimes());
    StatusCollector.addStatuses(status, local.replicas(), local.engines());
    context.network().send(fromNodeId, Envelope.newBuilder().setNodeStatus(status).build());
  }

  private final class ReplicaEvents implements ReplicaLoop.Listener {
    @Override
    public void onLeadershipStarted(LeaderHint leader) {
      hasLedPartition |= leader.getGroupId() != Groups.CONTROL_GROUP_ID;
      surgeListener.run();
      announceLeadership(leader);
    }

    @Override
    public void onLeaderLearned(LeaderHint leader) {
      onLeaderHint(leader);
    }

    @Override
    public void onTakeoverRequired(int groupId, long term) {
      control.getArbiter().requestTakeover(groupId, term);
    }

    @Override
    public void onStorageStallChanged(boolean isStalled) {
      stalledLoopCount += isStalled ? 1 : -1;
      control.setReplicaStorageStalled(stalledLoopCount > 0);
    }

    @Override
    public LeaderSession.Listener onControlSessionStarted(LeaderSession session) {
      return control.onSessionStarted(session);
    }

    @Override
    public void reportGroup(GroupReport report) {
      control.reportGroup(report);
    }

    @Override
    public void withdrawReport(int groupId) {
      control.withdrawReport(groupId);
    }
  }

  /** Returns the groups in which the metadata gives this node a replica, on any of its disks. */
  public List<Integer> getAssignedGroupIds() {
    return getMetadata().getGroupsList().stream()
        .filter(group -> !group.getRetired() && ReplicaHost.hasReplicaOn(group, context.nodeId()))
        .map(Group::getGroupId)
        .toList();
  }
}
