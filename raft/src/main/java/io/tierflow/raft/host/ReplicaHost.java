package io.tierflow.raft.host;

import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.NodeHeartbeat;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.ArbiterScope;
import io.tierflow.raft.api.MetadataConfirmation;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.raft.api.ReplicaObserver;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.raft.core.RaftCore;
import io.tierflow.raft.policy.ReplicaMemory;
import io.tierflow.raft.policy.SnapshotPacer;
import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.StateStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Runs the Raft replicas of one event loop, to which all methods are confined. A node may have
 * several hosts with disjoint groups. No method calls the observer or a session's listener
 * synchronously, except those that deliver network events.
 */
public final class ReplicaHost {
  private static final long HANDOVER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int HANDOVER_ELECTION_TIMEOUTS = 3;
  private static final int NEW_LEADER_ELECTION_TIMEOUTS = 6;

  /** An election, and the silence after which its winner demotes a voter. */
  private static final int DEMOTION_ELECTION_TIMEOUTS = NEW_LEADER_ELECTION_TIMEOUTS + 20;

  private final HostServices host;
  private final LogStorage logStorage;
  private final Map<Integer, ReplicaLifecycle> lifecyclesByGroupId = new TreeMap<>();

  /** Before the start no group is owned, so no recovered replica is reported as absent. */
  private IntPredicate ownsGroup = _ -> false;

  private boolean isRecordConfirmed;

  public ReplicaHost(
      LoopContext context,
      RaftSettings settings,
      LogStorage logStorage,
      StateStorage stateStorage,
      SnapshotPacer snapshotPacer,
      ReplicaMemory memory,
      ReplicaObserver observer) {
    this.host =
        new HostServices(
            context, settings, logStorage, stateStorage, snapshotPacer, memory, observer);
    this.logStorage = logStorage;
  }

  /**
   * Opens the recovered groups that satisfy {@code ownsGroup}, without any metadata. Call it once,
   * before {@link #reconcileGroup}. Messages and metadata for other groups are ignored.
   */
  public void start(IntPredicate ownsGroup) {
    this.ownsGroup = ownsGroup;
    for (int groupId : logStorage.getRecoveredGroupIds()) {
      if (ownsGroup.test(groupId)) {
        getLifecycle(groupId).recoverReplica();
      }
    }
    host.ticker.start(() -> {
      host.sampleStorageProgress();
      List<Replica> replicas = getReplicas();
      replicas.forEach(Replica::onTick);
      host.preferredLeaderThrottle.onTick(
          replicas.stream().filter(Replica::isReadyToLead).map(Replica::getCore).toList());
      host.heartbeatOutbox.sendHeartbeats();
    });
  }

  /**
   * Creates or deletes the local replica as {@code group} requires. A local leader drives the
   * configuration to the target, and transfers the leadership to the target's first replica.
   * Idempotent.
   */
  public void reconcileGroup(Group group) {
    boolean isRelevant =
        lifecyclesByGroupId.containsKey(group.getGroupId())
            || group.getRetired()
            || hasReplicaOn(group, host.context.nodeId());
    if (isRelevant && ownsGroup.test(group.getGroupId())) {
      getLifecycle(group.getGroupId()).setGroup(group);
    }
  }

  public static boolean hasReplicaOn(Group group, int nodeId) {
    return ReplicaLifecycle.streamReplicas(group).anyMatch(id -> id.getNodeId() == nodeId);
  }

  /** Whether the only replica of {@code group} is on node {@code nodeId}, but not on this disk. */
  public static boolean hasLostOnlyReplica(Group group, int nodeId, long diskId) {
    List<ReplicaId> replicas = group.getCommitted().getReplicasList();
    return !group.getRetired()
        && replicas.size() == 1
        && replicas.getFirst().getNodeId() == nodeId
        && replicas.getFirst().getDiskId() != diskId;
  }

  /** A control quorum has confirmed the records that {@link #reconcileGroup} has received. */
  public void confirmRecords() {
    isRecordConfirmed = true;
    lifecyclesByGroupId
        .values()
        .forEach(lifecycle -> lifecycle.confirmRecord(MetadataConfirmation.CONTROL_QUORUM));
  }

  /**
   * See {@link MetadataConfirmation#ALL_MEMBERS}. For the control group, which has nothing above
   * it.
   */
  public void confirmRecordByMembers(int groupId) {
    if (!isRecordConfirmed && ownsGroup.test(groupId)) {
      getLifecycle(groupId).confirmRecord(MetadataConfirmation.ALL_MEMBERS);
    }
  }

  /** Gives up the data of each of {@code groupIds} whose only replica this node has lost. */
  public void discardLostReplicas(Set<Integer> groupIds) {
    groupIds.stream()
        .map(lifecyclesByGroupId::get)
        .filter(Objects::nonNull)
        .forEach(ReplicaLifecycle::discardLostReplica);
  }

  public void onRaftMessage(int fromNodeId, RaftMessage message) {
    int groupId = message.getGroupId();
    if (message.getSender().getNodeId() != fromNodeId
        || message.getReceiver().getNodeId() != host.context.nodeId()
        || !ownsGroup.test(groupId)) {
      return;
    }
    ReplicaLifecycle lifecycle =
        message.hasAdmissionQuery() || message.hasVoteRequest()
            ? getLifecycle(groupId)
            : lifecyclesByGroupId.get(groupId);
    if (lifecycle != null) {
      lifecycle.onMessage(message);
    }
  }

  public void onHeartbeat(int fromNodeId, NodeHeartbeat heartbeat) {
    host.peerClocks.recordSample(fromNodeId, heartbeat.getClockSample());
    for (RaftMessage message : heartbeat.getMessagesList()) {
      onRaftMessage(fromNodeId, message);
    }
    host.heartbeatOutbox.sendHeartbeats();
  }

  /** Followers of a leader on {@code nodeId} start a pre-vote without waiting for their timeout. */
  public void onConnectionReset(int nodeId) {
    getReplicas().forEach(replica -> replica.deliverInput(core -> core.onConnectionReset(nodeId)));
  }

  /** Ranks this node as a leader. The initial value is {@link NodeHealth#HEALTHY}. */
  public void setHealth(NodeHealth health) {
    host.health = health;
  }

  /** While the node compiles, only half of its preferred leaderships return to it. */
  public void setCompiling(boolean isCompiling) {
    host.preferredLeaderThrottle.setCompiling(isCompiling);
  }

  public void setArbiterScope(ArbiterScope scope) {
    host.arbiterScope = scope;
  }

  /** Returns the age of the oldest incomplete sync of the log. */
  public long getSyncDelayNanos() {
    return host.syncBatcher.getPendingNanos();
  }

  /** Whether a replica is being opened, created or deleted. It has no status meanwhile. */
  public boolean hasReplicaInTransition() {
    return lifecyclesByGroupId.values().stream().anyMatch(ReplicaLifecycle::isBusy);
  }

  /** Returns the open replicas in the order of their group ids. */
  public List<ReplicaStatus> getStatuses() {
    return getReplicas().stream().map(Replica::getStatus).toList();
  }

  /**
   * Admits the replicas that exist now without the answers of the other voters. The operator
   * asserts that the disk is not an old copy; if it is, acknowledged entries can be lost.
   */
  public void confirmDisk() {
    lifecyclesByGroupId.values().forEach(ReplicaLifecycle::confirmDisk);
  }

  /** See {@link RaftCore#continueWithout}. */
  public void continueWithout(int nodeId, boolean acceptsDataLoss, Set<Integer> skippedGroupIds) {
    getReplicas().stream()
        .filter(replica -> !skippedGroupIds.contains(replica.getStatus().groupId()))
        .forEach(
            replica -> replica.deliverInput(core -> core.continueWithout(nodeId, acceptsDataLoss)));
  }

  /**
   * Transfers each led group to another voter. From now on the replicas still vote and replicate,
   * but never campaign. {@code onDone} runs when all those groups have a new leader, or three
   * election timeouts later.
   *
   * <p>Before that, it waits until each voter that has just failed has returned or is demoted.
   * Otherwise this node's next process would wait for that voter. An earlier demotion would leave a
   * voter that was only paused unable to form a quorum without this node.
   */
  public void handOverLeadership(Runnable onDone) {
    waitForDemotions(
        computeDeadlineNanos(NEW_LEADER_ELECTION_TIMEOUTS),
        computeDeadlineNanos(DEMOTION_ELECTION_TIMEOUTS),
        HANDOVER_POLL_NANOS,
        onDone);
  }

  /** Returns how long {@link #handOverLeadership} takes at most, if the event loop runs. */
  public static long getMaxHandoverMillis(RaftSettings settings) {
    return (DEMOTION_ELECTION_TIMEOUTS + HANDOVER_ELECTION_TIMEOUTS)
        * settings.electionTimeoutMillis();
  }

  private long computeDeadlineNanos(int electionTimeoutCount) {
    return host.context.loop().getMonotonicNanos()
        + TimeUnit.MILLISECONDS.toNanos(
            electionTimeoutCount * host.settings.electionTimeoutMillis());
  }

  private void waitForDemotions(
      long electionDeadlineNanos, long deadlineNanos, long delayNanos, Runnable onDone) {
    EventLoop loop = host.context.loop();
    // The notice is repeated, because it may be lost.
    loop.execute(
        () -> getReplicas().forEach(replica -> replica.deliverInput(RaftCore::announceStop)));
    boolean expectsElection = loop.getMonotonicNanos() < electionDeadlineNanos;
    if (loop.getMonotonicNanos() < deadlineNanos
        && getReplicas().stream()
            .anyMatch(replica -> replica.getCore().isAwaitingDemotion(expectsElection))) {
      // Healthy voters answer within a round trip, so the first checks follow each other closely.
      long nextDelayNanos =
          Math.min(
              2 * delayNanos,
              TimeUnit.MILLISECONDS.toNanos(host.settings.heartbeatIntervalMillis()));
      loop.schedule(
          delayNanos,
          () -> waitForDemotions(electionDeadlineNanos, deadlineNanos, nextDelayNanos, onDone));
    } else {
      transferLeaderships(onDone);
    }
  }

  private void transferLeaderships(Runnable onDone) {
    host.beginHandover();
    EventLoop loop = host.context.loop();

    List<Replica> leaders = getReplicas().stream().filter(ReplicaHost::needsHandover).toList();
    long deadlineNanos = computeDeadlineNanos(HANDOVER_ELECTION_TIMEOUTS);
    loop.execute(() -> {
      leaders.forEach(leader -> leader.deliverInput(RaftCore::handOverLeadership));
      waitForHandover(leaders, deadlineNanos, onDone);
    });
  }

  private void waitForHandover(List<Replica> leaders, long deadlineNanos, Runnable onDone) {

    EventLoop loop = host.context.loop();
    if (loop.getMonotonicNanos() >= deadlineNanos
        || leaders.stream().allMatch(ReplicaHost::hasHandedOver)) {
      onDone.run();
    } else {
      loop.schedule(HANDOVER_POLL_NANOS, () -> waitForHandover(leaders, deadlineNanos, onDone));
    }
  }

  private static boolean needsHandover(Replica replica) {
    ReplicaStatus status = replica.getStatus();
    return (status.role() == Role.LEADER || status.role() == Role.CANDIDATE)
        && status.voters().size() > 1;
  }

  private static boolean hasHandedOver(Replica replica) {
    ReplicaStatus status = replica.getStatus();
    return replica.getCore().isClosed()
        || (status.role() != Role.LEADER && status.leaderNodeId() != ReplicaStatus.NO_LEADER);
  }

  private ReplicaLifecycle getLifecycle(int groupId) {
    return lifecyclesByGroupId.computeIfAbsent(
        groupId,
        _ ->
            new ReplicaLifecycle(
                host,
                groupId,
                isRecordConfirmed
                    ? MetadataConfirmation.CONTROL_QUORUM
                    : MetadataConfirmation.NONE));
  }

  List<Replica> getReplicas() {
    List<Replica> replicas = new ArrayList<>();
    for (ReplicaLifecycle lifecycle : lifecyclesByGroupId.values()) {
      Replica replica = lifecycle.getReplica();
      if (replica != null) {
        replicas.add(replica);
      }
    }
    return replicas;
  }
}
