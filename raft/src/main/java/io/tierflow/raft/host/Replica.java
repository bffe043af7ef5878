package io.tierflow.raft.host;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.FollowerStatus;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of a Raft group: its term and role, and the dispatch of events to its parts. */
final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final long COMMIT_SAVE_INTERVAL_MILLIS = 1_000;

  final HostServices host;
  final int groupId;
  final ReplicaId id;

  /** Distinguishes this run of the replica from all others. Never 0. */
  final long incarnation;

  final ReplicaLog log;
  final StateApplier applier;
  final VoterRecovery admission;
  final Election election;
  final Follower follower;
  private final SnapshotReceiver snapshotReceiver;

  /** Never LEARNER: a learner is a follower that its configuration does not list. */
  private Role role = Role.FOLLOWER;

  /** Not null exactly in the leader role. */
  private @Nullable Leader leader;

  /** The leader of the current term, unless it is unknown or suspected. */
  private @Nullable ReplicaId leaderId;

  private long announcedTerm;
  private Assignment target = Assignment.getDefaultInstance();
  private List<Runnable> syncCallbacks = new ArrayList<>();
  private boolean outputRequested;
  private boolean closed;
  private boolean handoverDue;

  /** {@code applied} is the position of {@code store}. */
  Replica(
      HostServices host,
      int groupId,
      GroupLog groupLog,
      StoreQueue storeQueue,
      KeyValueStore store,
      RaftAppliedState applied,
      boolean admitted) {
    this.host = host;
    this.groupId = groupId;
    log = new ReplicaLog(groupLog, applied);
    id = log.getHardState().getReplica();
    incarnation = host.context.random().nextLong() | 1;
    applier = new StateApplier(this, log, storeQueue, store, applied);
    admission = new VoterRecovery(this, log, admitted);
    election = new Election(this, log, host);
    follower = new Follower(this, log);
    snapshotReceiver = new SnapshotReceiver(this, storeQueue);
  }

  void start() {
    requestOutput();
    applier.requestApply();
    admission.queryAwaitedVoters();
    election.campaignIfFirstInRank();
  }

  void close(String reason) {
    closed = true;
    becomeFollower(reason);
    election.restartTimeout();
  }

  boolean isClosed() {
    return closed;
  }

  long getTerm() {
    return log.getHardState().getTerm();
  }

  Role getRole() {
    return role;
  }

  @Nullable ReplicaId getLeaderId() {
    return leaderId;
  }

  Configuration getConfiguration() {
    return log.getConfigurations().getLatest();
  }

  Assignment getTarget() {
    return target;
  }

  boolean isVoter() {
    return Configurations.isVoter(getConfiguration(), id);
  }

  boolean canCampaign() {
    return host.canLead()
        && isVoter()
        && !snapshotReceiver.isInstalling()
        && admission.permitsVote(getTerm() + 1, log.getLastPosition());
  }

  /** Whether a delay in applying entries would delay the start of a leader session. */
  boolean isAwaitingSession() {
    return leader != null ? !leader.hasSession() : role != Role.FOLLOWER;
  }

  /** The cache exceeds its configured size only with entries that are not applied. */
  boolean exceedsUnappliedBytes(long maxBytes) {
    return log.getCache().getSizeBytes() > host.settings.entryCacheBytes() + maxBytes;
  }

  ReplicaStatus getStatus() {
    return new ReplicaStatus(
        groupId,
        isVoter() ? role : Role.LEARNER,
        getTerm(),
        leaderId == null ? ReplicaStatus.NO_LEADER : leaderId.getNodeId(),
        log.getCommitIndex(),
        applier.getAppliedIndex(),
        log.getLastIndex(),
        Configurations.getAllVoters(getConfiguration()),
        admission.isAdmitted(),
        admission.getAwaitedNodeIds(),
        election.getElectionCount());
  }

  void onGroupChanged(Group group) {
    admission.recordCommittedConfiguration(Configurations.fromAssignment(group.getCommitted()));
    if (group.getTarget().getEpoch() >= target.getEpoch()) {
      target = group.getTarget();
    }
  }

  void onTick() {
    admission.onTick();
    snapshotReceiver.onTick();
    if (leader != null) {
      leader.onTick();
    } else {
      election.onTick();
    }
    applier.onTick(leader == null ? Long.MAX_VALUE : leader.getRetainedIndex());
    if (host.ticker.isPeriodDue(COMMIT_SAVE_INTERVAL_MILLIS)) {
      log.saveCommitIndex();
      requestOutput();
    }
  }

  void onConnectionReset(int nodeId) {
    if (leader != null) {
      leader.onConnectionReset(nodeId);
      return;
    }
    // Without a leader, the follower is waiting for the candidate that it voted for.
    ReplicaId awaited = leaderId != null ? leaderId : log.getHardState().getVote();
    if (role == Role.FOLLOWER && awaited.getNodeId() == nodeId && awaited.getDiskId() != 0) {
      election.suspectLeader("the connection to node " + nodeId + " was reset");
    }
  }

  boolean isHandoverDue() {
    return handoverDue;
  }

  /** Starts the transfer of the leadership without waiting for a tick. */
  void handOverLeadership() {
    handoverDue = true;
    if (leader != null) {
      leader.transfer.startIfRequired();
    }
  }

  void onApplied() {
    if (leader != null) {
      leader.onApplied();
    }
  }

  /** {@code message} is addressed to this replica, and is not an admission query. */
  void onMessage(RaftMessage message) {
    if (message.getTerm() > getTerm() && !message.getVoteRequest().getPreVote()) {
      String reason =
          "node %d is in term %d".formatted(message.getSender().getNodeId(), message.getTerm());
      if (leader != null && message.hasFollowerStatus()) {
        // The higher term may have no leader, and the other followers still trust this one.
        leader.resignLeadership(reason);
      }
      adoptTerm(message.getTerm(), reason);
    }
    switch (message.getBodyCase()) {
      case VOTE_REQUEST -> election.onVoteRequest(message);
      case VOTE_RESPONSE -> election.onVoteResponse(message.getSender(), message.getVoteResponse());
      case ADMISSION_ANSWER ->
          admission.onAnswer(message.getSender(), message.getAdmissionAnswer());
      case APPEND, HEARTBEAT, SNAPSHOT_CHUNK, TIMEOUT_NOW -> onLeaderMessage(message);
      case RESIGNATION -> {
        if (message.getTerm() == getTerm() && message.getSender().equals(leaderId)) {
          election.suspectLeader("the leader resigned");
        }
      }
      case FOLLOWER_STATUS, SNAPSHOT_ACK -> {
        if (leader != null && message.getTerm() == getTerm()) {
          leader.onPeerMessage(message);
        }
      }
      case ADMISSION_QUERY, BODY_NOT_SET -> {}
    }
  }

  private void onLeaderMessage(RaftMessage message) {
    ReplicaId sender = message.getSender();
    if (message.getTerm() < getTerm()) {
      host.sendMessage(
          createMessage(sender).setFollowerStatus(FollowerStatus.getDefaultInstance()));
      return;
    }
    if (leader != null) {
      throw new IllegalStateException(
          "%s and node %d both lead term %d".formatted(this, sender.getNodeId(), getTerm()));
    }
    role = Role.FOLLOWER;
    recordLeader(sender);
    if (message.hasAppend()) {
      follower.onAppend(sender, message.getAppend());
    } else if (message.hasHeartbeat()) {
      follower.onHeartbeat(sender, message.getHeartbeat());
    } else if (message.hasSnapshotChunk()) {
      snapshotReceiver.onChunk(sender, message.getSnapshotChunk());
    } else if (canCampaign()) {
      follower.updateCommitIndex(message.getTimeoutNow().getCommitIndex());
      election.startElection("node " + sender.getNodeId() + " transfers the leadership");
    }
  }

  /** The sender of {@code query} has restarted, and may have lost entries that it acknowledged. */
  void onAdmissionQuery(RaftMessage query) {
    if (leader != null) {
      leader.onPeerMessage(query);
    }
  }

  /** Enters {@code term} as a follower that has not voted and has no leader. */
  void adoptTerm(long term, String reason) {
    becomeFollower(reason);
    log.saveTerm(term);
    requestOutput();
    follower.onTermChanged();
    snapshotReceiver.onTermChanged();
  }

  /** Clears leaderId, and ends the local leadership for {@code reason}. */
  void becomeFollower(String reason) {
    role = Role.FOLLOWER;
    leaderId = null;
    Leader formerLeader = leader;
    if (formerLeader != null) {
      leader = null;
      LOG.info("{} steps down in term {}: {}", this, getTerm(), reason);
      formerLeader.close(reason);
    }
  }

  void becomeCandidate(Role candidateRole) {
    role = candidateRole;
    leaderId = null;
    applier.requestApply();
  }

  void becomeLeader() {
    LOG.info("{} leads term {}", this, getTerm());
    role = Role.LEADER;
    leader = new Leader(this);
    leader.start();
    recordLeader(id);
  }

  private void recordLeader(ReplicaId newLeaderId) {
    leaderId = newLeaderId;
    election.onLeaderContact();
    if (announcedTerm < getTerm()) {
      announcedTerm = getTerm();
      host.observer.onLeaderLearned(
          LeaderHint.newBuilder()
              .setGroupId(groupId)
              .setTerm(announcedTerm)
              .setNodeId(newLeaderId.getNodeId())
              .build());
    }
  }

  RaftMessage.Builder createMessage(ReplicaId receiver) {
    return RaftMessage.newBuilder()
        .setGroupId(groupId)
        .setSender(id)
        .setReceiver(receiver)
        .setIncarnation(incarnation)
        .setTerm(getTerm());
  }

  /**
   * Runs {@code callback} when all earlier changes of the log are durable, unless it was closed.
   */
  void runAfterSync(Runnable callback) {
    syncCallbacks.add(callback);
    requestOutput();
  }

  /** Ensures a call of {@link #flushOutput} at the end of this loop iteration. */
  void requestOutput() {
    if (!outputRequested) {
      outputRequested = true;
      host.syncBatcher.addReplica(this);
    }
  }

  /** Sends new entries. If the log needs a sync, adds its continuation to {@code continuations}. */
  void flushOutput(List<Runnable> continuations) {
    outputRequested = false;
    if (leader != null) {
      leader.flushOutput();
    }
    if (closed || (!log.isSyncRequired() && syncCallbacks.isEmpty())) {
      return;
    }
    Runnable completeSync = log.beginSync();
    List<Runnable> callbacks = syncCallbacks;
    syncCallbacks = new ArrayList<>();
    continuations.add(() -> {
      if (!closed) {
        completeSync.run();
        callbacks.forEach(Runnable::run);
        onSynced();
      }
    });
  }

  private void onSynced() {
    if (leader != null) {
      leader.advanceCommitIndex();
    } else {
      follower.acknowledgeDurableEntries();
      applier.requestApply();
    }
  }

  @Override
  public String toString() {
    return "Group " + groupId + " on node " + id.getNodeId();
  }
}
