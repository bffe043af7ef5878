package io.tierflow.control;

import static io.tierflow.control.state.Groups.CONTROL_GROUP_ID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.CutNotices;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.CutNotice;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.InitClusterResponse;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.api.MetadataConfirmation;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.runtime.LoopContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's part of the control tier: its copy of the metadata, its reports and requests, and the
 * control leader while the local replica of group 0 leads. Confined to the context's event loop.
 */
public final class ControlPlane {
  private static final long TICK_MILLIS = 100;

  private final ControlSettings settings;
  private final Consumer<Metadata> listener;
  private final Consumer<Metadata> routingListener;
  private final ControlChannel channel;
  private final MetadataCopy copy;
  private final ClusterBootstrap bootstrap;
  private final AddressCheck addressCheck;
  private final HeartbeatSender heartbeats;
  private final CallClient calls;
  private final Arbiter arbiter;
  private final DeploymentSender deploymentSender;
  private final HistoryFilter historyFilter;
  private final MetadataFreshnessCheck metadataFreshnessCheck;
  private final FreshnessToken token;
  private final CutNotices cutNotices = new CutNotices();
  private @Nullable LeaderLifecycle lifecycle;
  private long lastUpdateTerm;

  /**
   * @param listener receives the metadata in index order, each version after it is durable. It may
   *     skip versions.
   * @param routingListener periodically receives the newest committed version while it is not yet
   *     durable on this node. It must store nothing on that basis.
   * @param evidenceListener learns why the last version that {@code listener} received is current
   */
  public ControlPlane(
      LoopContext context,
      ControlSettings settings,
      ControlDisk disk,
      Consumer<Metadata> listener,
      Consumer<Metadata> routingListener,
      Consumer<MetadataConfirmation> evidenceListener) {
    token = disk.token();
    this.settings = settings;
    this.listener = listener;
    this.routingListener = routingListener;
    Member localMember =
        settings.localMember().toBuilder()
            .setNodeId(context.nodeId())
            .setDiskId(disk.diskId())
            .setMembersChecksum(AddressCheck.computeChecksum(settings.initialMembers()))
            .build();
    channel = new ControlChannel(context, settings);
    copy =
        new MetadataCopy(
            channel,
            disk.metadataFiles(),
            localMember.getFeatureLevels(),
            disk.hasQuarantinedDisk(),
            this::onMetadataPublished);
    bootstrap = new ClusterBootstrap(channel, copy, settings, localMember);
    addressCheck = new AddressCheck(channel, bootstrap, settings, localMember);
    heartbeats = new HeartbeatSender(channel, copy, localMember);
    calls = new CallClient(channel, copy, heartbeats);
    arbiter = new Arbiter(calls);
    deploymentSender = new DeploymentSender(channel, this::getDeploymentSource);
    historyFilter = new HistoryFilter(channel, copy, bootstrap);
    metadataFreshnessCheck =
        new MetadataFreshnessCheck(
            channel, copy, bootstrap, calls, localMember, settings, token, evidenceListener);
  }

  /**
   * Publishes the stored metadata, which needs no other node, or creates or joins a cluster.
   *
   * @param onReplicasAllowed runs once the files are loaded, unless they contradict the settings.
   *     In that case the replicas must wait for the first published metadata.
   */
  public void start(Runnable onReplicasAllowed) {
    settings.initialMembers().forEach(channel::setPeerAddress);
    copy.loadFiles(
        token,
        () -> {
          bootstrap.checkReplicationFactor();
          if (!copy.isInitialized()) {
            token.markMetadataCurrent();
          }
          if (channel.getClusterId() == 0 || addressCheck.checkMetadata(copy.getNewest())) {
            onReplicasAllowed.run();
          }
          onTick();
        });
  }

  public void onMessage(int fromNodeId, ControlMessage message) {
    if (!copy.isLoaded()) {
      return;
    }
    long clusterId = channel.getClusterId();
    boolean isOwnCluster =
        clusterId == 0 || message.getClusterId() == 0 || message.getClusterId() == clusterId;
    if (!isOwnCluster || !historyFilter.acceptMessage(fromNodeId, message, getLeader())) {
      return;
    }
    if (clusterId == 0 && message.getClusterId() != 0 && !message.hasProbeReply()) {
      bootstrap.onClusterContact(fromNodeId);
    }
    if (message.hasProbe()) {
      bootstrap.onProbe(fromNodeId, message.getProbe());
    } else if (clusterId == 0 && message.hasProbeReply()) {
      bootstrap.onProbeReply(fromNodeId, message.getClusterId(), message.getProbeReply());
    } else if (clusterId != 0 && message.getClusterId() == clusterId) {
      dispatchMessage(fromNodeId, message);
    }
    if (message.hasProbeReply() && bootstrap.isOwnNonce(message.getProbeReply().getNonce())) {
      metadataFreshnessCheck.onProbeReply(fromNodeId);
    }
  }

  /**
   * Asks for the creation of a cluster, unless one exists. The caller repeats it until the response
   * has a cluster id.
   */
  public InitClusterResponse initCluster() {
    InitClusterResponse.Builder response = InitClusterResponse.newBuilder();
    if (!copy.isLoaded() || channel.getClusterId() != 0) {
      response.setClusterId(copy.getPublished().getClusterId());
    } else {
      bootstrap.requestCreation();
      response
          .setClusterId(bootstrap.getExistingClusterId())
          .setObstacle(bootstrap.describeObstacle());
    }
    return response.build();
  }

  /** Returns whether the Raft messages, hints and commands of {@code nodeId} may take effect. */
  public boolean acceptSender(int nodeId) {
    return historyFilter.acceptSender(nodeId);
  }

  /** Returns the nodes whose last message belonged to another history of the cluster. */
  public List<Integer> getDivergedNodeIds() {
    return historyFilter.getDivergedNodeIds();
  }

  /** Asks all members for a newer copy of the metadata. */
  public void probeMembers() {
    copy.getNewest().getMembersList().forEach(member -> bootstrap.sendProbe(member.getNodeId()));
  }

  /**
   * Whether the token or the record knows a later state of the disk, or the record another disk.
   */
  public boolean isDiskOutdated() {
    return token.isDiskOutdated() || copy.wasDiskFoundOutdated() || heartbeats.isDiskOutdated();
  }

  /** Whether the disk has had a token at another location, and has not caught up since. */
  public boolean hasDiskMoved() {
    return copy.hasDiskMoved();
  }

  /** Whether this node cannot store the metadata, so that the control leader counts it as down. */
  public boolean isDiskStalled() {
    return copy.isSaveStalled();
  }

  /**
   * While the log or the state store is stalled, the control leader counts this node as down too.
   */
  public void setReplicaStorageStalled(boolean isStalled) {
    heartbeats.setReplicaStorageStalled(isStalled);
  }

  /** The control leader balances the leaderships over the healthy nodes. */
  public void setHealth(NodeHealth health) {
    heartbeats.setHealth(health);
  }

  /** All replicas have caught up, so from now on only a disk that knows this process is current. */
  public void acceptDisk() {
    heartbeats.reportProcess();
    token.markDiskCaughtUp();
  }

  /** An operator asserts that the disk is not an old copy. */
  public void confirmDisk() {
    token.markMetadataCurrent();
  }

  /** Ignores hints for other groups than the control group. */
  public void onLeaderHint(LeaderHint hint) {
    // A node that belongs to no cluster cannot determine which cluster a term belongs to.
    if ((copy.isInitialized() || !copy.isLoaded()) && channel.mergeLeader(hint)) {
      heartbeats.requestHeartbeat();
    }
  }

  public void onConnectionReset(int nodeId) {
    if (nodeId == channel.getLeader().getNodeId()) {
      heartbeats.requestHeartbeat();
    }
    ControlLeader leader = getLeader();
    if (leader != null) {
      leader.onConnectionReset(nodeId);
    }
  }

  /** Starts the control leader. {@code session} belongs to group 0. */
  public LeaderSession.Listener onSessionStarted(LeaderSession session) {
    channel.mergeLeader(
        LeaderHint.newBuilder()
            .setTerm(session.getTerm())
            .setNodeId(channel.context.nodeId())
            .build());
    LeaderLifecycle started = new LeaderLifecycle(session, channel, copy, settings);
    lifecycle = started;
    channel.context.loop().execute(started::loadState);
    return started;
  }

  /** The report replaces the group's earlier ones, and is repeated until it is withdrawn. */
  public void reportGroup(GroupReport report) {
    heartbeats.putReport(report);
  }

  public void withdrawReport(int groupId) {
    heartbeats.removeReport(groupId);
  }

  public Arbiter getArbiter() {
    return arbiter;
  }

  /** Applies the request at most once. {@code callback} runs once, on the loop, after this call. */
  public void submitRequest(
      ControlRequest request, long timeoutMillis, Consumer<ControlResponse> callback) {
    calls.submitRequest(request, timeoutMillis, callback);
  }

  /** Call before {@link #start}. */
  public void setArchiveAccess(ArchiveAccess archives, BooleanSupplier hasLease) {
    channel.hasLease = hasLease;
    channel.archives = archives;
  }

  public CutNotices getCutNotices() {
    return cutNotices;
  }

  /** The result is thread-safe. */
  public DeploymentReader getDeploymentReader() {
    return copy.getDeployments()::readDeployment;
  }

  public void setDiskUsage(long usableBytes, long totalBytes) {
    heartbeats.setDiskUsage(usableBytes, totalBytes);
  }

  /** Publishes the flag in this node's member record, with the next heartbeat. */
  public void setDiskNearlyFull(boolean isNearlyFull) {
    heartbeats.setDiskNearlyFull(isNearlyFull);
  }

  private @Nullable ControlLeader getLeader() {
    return lifecycle == null ? null : lifecycle.getLeader();
  }

  private void onTick() {
    channel.context.loop().schedule(MILLISECONDS.toNanos(TICK_MILLIS), this::onTick);
    copy.observeWrites(TICK_MILLIS);
    if (channel.getClusterId() == 0) {
      bootstrap.onTick();
      metadataFreshnessCheck.advanceCheck();
      return;
    }
    onLeaderHint(Groups.getLeader(copy.getNewest().getGroups(CONTROL_GROUP_ID)));
    // Otherwise the newest version is still to be published.
    if (addressCheck.tryAcceptFormerAddresses(copy.getNewest())
        && copy.getPublished().getIndex() == copy.getNewest().getIndex()) {
      listener.accept(copy.getPublished());
    }
    addressCheck.onTick();
    heartbeats.setSuspended(addressCheck.hasConflict());
    if (heartbeats.onTick()) {
      bootstrap.sendProbe(channel.selectPeer());
    }
    bootstrap.probeDownMembers();
    copy.getDeployments().onTick();
    calls.onTick();
    if (!addressCheck.hasConflict()) {
      metadataFreshnessCheck.advanceCheck();
      long publishedIndex = copy.getPublished().getIndex();
      if (publishedIndex != 0 && copy.getNewest().getIndex() > publishedIndex) {
        routingListener.accept(copy.getNewest());
      }
    }
  }

  private void onMetadataPublished(Metadata metadata) {
    if (addressCheck.checkMetadata(metadata)) {
      listener.accept(metadata);
    }
    calls.onMetadataPublished();
  }

  private void dispatchMessage(int fromNodeId, ControlMessage message) {
    copy.acceptSnapshot(message.getProbeReply().getSnapshot());
    if (message.getProbeReply().getInitialized()) {
      addressCheck.onProbeReply();
    }
    boolean isRequest =
        message.hasHeartbeat() || message.hasCall() || message.hasFetchDeployments();
    if (!isRequest && !historyFilter.acceptSender(fromNodeId)) {
      return;
    }
    switch (message.getBodyCase()) {
      case PROBE_REPLY -> {
        onLeaderHint(message.getProbeReply().getLeader());
        if (message.getProbeReply().hasSnapshot()) {
          copy.getDeployments().fetchMissingFrom(fromNodeId);
        }
      }
      case HEARTBEAT, CALL -> forwardToLeader(fromNodeId, message);
      case UPDATE -> onUpdate(fromNodeId, message.getUpdate());
      case REDIRECT -> onLeaderHint(message.getRedirect());
      case FETCH_DEPLOYMENTS -> deploymentSender.onFetch(fromNodeId, message.getFetchDeployments());
      case DEPLOYMENT_CHUNK ->
          copy.getDeployments()
              .acceptChunk(fromNodeId, message.getDeploymentChunk().getDeploymentsList());
      case CALL_REPLY -> calls.onReply(message.getCallReply());
      case CUT_NOTICE -> onCutNotice(message.getCutNotice());
      case PROBE, BODY_NOT_SET -> {}
    }
  }

  private void onCutNotice(CutNotice notice) {
    if (notice.getProcessId() == copy.getProcessId()
        && notice.getTerm() >= channel.getLeader().getTerm()) {
      cutNotices.addNotice(notice);
    }
  }

  private void forwardToLeader(int fromNodeId, ControlMessage message) {
    ControlLeader leader = getLeader();
    if (leader == null) {
      channel.sendMessage(fromNodeId, ControlMessage.newBuilder().setRedirect(channel.getLeader()));
    } else if (message.hasHeartbeat()) {
      leader.onHeartbeat(fromNodeId, message.getHeartbeat());
    } else {
      leader.onCall(fromNodeId, message.getCall());
    }
  }

  /** An update holds committed metadata only, so that of a deposed leader is valid too. */
  private void onUpdate(int fromNodeId, ControlMessage.Update update) {
    onLeaderHint(LeaderHint.newBuilder().setTerm(update.getTerm()).setNodeId(fromNodeId).build());
    copy.acceptSnapshot(update.getSnapshot());
    boolean contiguous = copy.acceptDeltas(update.getDeltasList());
    // A leader drops heartbeats until it has loaded its state, which its first update signals.
    if (!contiguous || update.getTerm() > lastUpdateTerm) {
      heartbeats.requestHeartbeat();
    }
    lastUpdateTerm = Math.max(lastUpdateTerm, update.getTerm());
    if (update.getChallenge() != 0 && update.getTerm() == channel.getLeader().getTerm()) {
      boolean challengeChanged = update.getChallenge() != heartbeats.getChallenge();
      heartbeats.onAnswer(update);
      if (challengeChanged) {
        calls.resendAllCalls();
      }
    }
  }

  private DeploymentSender.Source getDeploymentSource() {
    ControlLeader leader = getLeader();
    return leader == null
        ? new DeploymentSender.Source(
            copy.getDeployments().getSummaries().size(), getDeploymentReader())
        : leader.getCommittedDeployments();
  }
}
