package io.tierflow.raft.core;

import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.AdmissionAnswer;
import io.tierflow.protocol.schema.RaftMessage.FollowerStatus;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.CatchUpStatus;
import io.tierflow.raft.api.MetadataConfirmation;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.raft.core.RoleState.Candidate;
import io.tierflow.raft.core.RoleState.Closed;
import io.tierflow.raft.core.RoleState.Follower;
import io.tierflow.raft.core.RoleState.PreCandidate;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member of a Raft group. After each input the driver takes all effects with {@link
 * #pollEffect}, and calls {@link #flushOutput} soon if {@link #isFlushRequested}. The core writes
 * only to the log's buffer; it learns that a write is durable from {@link #onSynced}.
 */
public final class RaftCore {
  /** After a reset, the leader's heartbeats need this long to reflect the failure. */
  private static final int SUSPICION_TICKS = 6;

  private final ReplicaState replica;
  private final ReplicaLog log;
  private final Output output;
  private final RoleMachine roles;
  private final PeerTokens peerTokens;
  private final VoterRecovery recovery;
  private final Election election;
  private final CatchUpTracker catchUp;
  private final StopNotices stopNotices;

  /** Belongs to the newest term in which a leader's message arrived. */
  private LogReceiver logReceiver;

  private long suspicionEndTick;

  /** A sync of the log that the driver performs, and then passes to {@link #onSynced}. */
  public static final class PendingSync {
    private final Runnable advanceDurableIndex;
    private final List<Runnable> continuations;

    private PendingSync(Runnable advanceDurableIndex, List<Runnable> continuations) {
      this.advanceDurableIndex = advanceDurableIndex;
      this.continuations = continuations;
    }
  }

  /** {@code admitted} asserts that {@code log} holds all that this replica has ever synced. */
  public RaftCore(
      int groupId,
      ReplicaLog log,
      RaftSettings settings,
      LocalConditions conditions,
      RandomGenerator random,
      boolean admitted) {
    this.log = log;
    replica = new ReplicaState(groupId, random.nextLong() | 1, settings, conditions, log);
    output = replica.output;
    roles = new RoleMachine(replica);
    catchUp = new CatchUpTracker(replica);
    stopNotices = new StopNotices(replica);
    peerTokens = new PeerTokens(replica);
    recovery = new VoterRecovery(replica, roles, peerTokens, admitted);
    election = new Election(replica, roles, recovery, catchUp, random);
    logReceiver = new LogReceiver(replica, recovery, election);
  }

  /** Returns the oldest effect that the driver has not taken, or null. */
  public @Nullable Effect pollEffect() {
    return output.pollEffect();
  }

  public boolean isFlushRequested() {
    return output.isFlushRequested();
  }

  public void start() {
    output.requestFlush();
    output.addEffect(Effect.Signal.APPLY_ENTRIES);
    recovery.sendQueries();
    election.campaignIfFirstInRank();
  }

  public void close(String reason) {
    roles.transitionTo(new Closed(), reason);
    election.restartTimeout();
    output.addEffect(Effect.Signal.DISCARD_SNAPSHOT);
  }

  public boolean isClosed() {
    return roles.getRole() instanceof Closed;
  }

  public ReplicaId getId() {
    return replica.id;
  }

  public long getTerm() {
    return replica.getTerm();
  }

  public Configuration getConfiguration() {
    return replica.getConfiguration();
  }

  /** Includes the configurations that other replicas or the metadata have reported as committed. */
  public Configuration getNewestCommittedConfiguration() {
    return recovery.getNewestCommitted();
  }

  /** Returns a message without a body, from this replica in its current term. */
  public RaftMessage.Builder createMessage(ReplicaId receiver) {
    return replica.createMessage(receiver);
  }

  /** Whether a delay in applying entries would delay the start of a leader session. */
  public boolean isAwaitingSession() {
    return switch (roles.getRole()) {
      case Leader leader -> !leader.hasSession();
      case PreCandidate _, Candidate _ -> true;
      case Follower _, Closed _ -> false;
    };
  }

  /**
   * Whether the record has this replica as the only one, but its log ends before its promotion. The
   * disk is then a copy from before the replica moved here, and no leader will contact it.
   */
  public boolean isLostOnlyReplica() {
    return replica.record.getCommitted().getReplicasList().equals(List.of(replica.id))
        && !replica.isVoter()
        && getConfiguration().getEpoch() < replica.id.getEpoch();
  }

  public boolean isPreferredLeader() {
    return replica.target.getReplicasList().indexOf(replica.id) == 0;
  }

  /** Whether this replica is the preferred leader, follows another one, and could take over. */
  public boolean isAwaitingPreferredLeadership() {
    return roles.getRole() instanceof Follower follower
        && follower.leaderId() != null
        && isPreferredLeader()
        && replica.storeHealth == StoreHealth.INTACT
        && election.canCampaign();
  }

  /** Returns the index above which a replica that is down or behind still needs the log. */
  public long getRetainedIndex() {
    // A replica that applies nothing extends the log's limit as one that is behind does.
    return canApplyEntries() ? replica.retainedIndex : log.getBaseIndex();
  }

  /** The log exceeds its limit with entries that the store has not flushed. */
  public void onLogLimitReached() {
    replica.acceptsRepairBacklog = false;
  }

  /** {@code snapshot} describes the one that the driver is receiving, if any. */
  public ReplicaStatus getStatus(CatchUpStatus.@Nullable SnapshotProgress snapshot) {
    Role role =
        switch (roles.getRole()) {
          case Follower _, Closed _ -> Role.FOLLOWER;
          case PreCandidate _ -> Role.PRE_CANDIDATE;
          case Candidate _ -> Role.CANDIDATE;
          case Leader _ -> Role.LEADER;
        };
    ReplicaId leaderId = roles.getLeaderId();
    // In a joint configuration the group may still depend on each of the outgoing voters.
    boolean isCaughtUp =
        snapshot == null
            && leaderId != null
            && catchUp.isCaughtUp()
            && !Configurations.isJoint(getConfiguration());
    List<ReplicaId> voters = Configurations.getAllVoters(getConfiguration());
    return new ReplicaStatus(
        replica.groupId,
        replica.isVoter() ? role : Role.LEARNER,
        getTerm(),
        leaderId == null ? ReplicaStatus.NO_LEADER : leaderId.getNodeId(),
        log.getCommitIndex(),
        log.getAppliedIndex(),
        log.getLastIndex(),
        getConfiguration(),
        voters,
        Configurations.getNodeIds(
            voters.stream()
                .filter(voter ->
                    !voter.equals(replica.id)
                        && Configurations.isInEveryQuorum(getConfiguration(), voter))
                .toList()),
        recovery.isAdmitted(),
        recovery.getAwaitedNodeIds(),
        recovery.awaitsRecord(),
        recovery.hasLostEntries() || isLostOnlyReplica(),
        replica.storeHealth == StoreHealth.UNREADABLE,
        election.getElectionCount(),
        new CatchUpStatus(isCaughtUp, catchUp.getLagMillis(), snapshot));
  }

  public void onGroupChanged(Group group) {
    replica.record = group;
    recovery.recordCommittedConfiguration(Configurations.fromAssignment(group.getCommitted()));
    if (group.getTarget().getEpoch() >= replica.target.getEpoch()) {
      replica.target = group.getTarget();
    }
    // No peer reveals the terms that a restored only replica has forgotten.
    if (group.getLeaderTerm() > getTerm() && recovery.isOnlyReplica()) {
      roles.becomeFollower("the record has term " + group.getLeaderTerm());
      replica.enterTerm(group.getLeaderTerm());
    }
  }

  /** {@code evidence} holds for the last record that {@link #onGroupChanged} has received. */
  public void onRecordConfirmed(MetadataConfirmation evidence) {
    advanceRecovery(() -> recovery.onRecordConfirmed(evidence));
  }

  public void onTick() {
    replica.tickCount++;
    stopNotices.onTick();
    advanceRecovery(recovery::onTick);
    skipUnusedTakeover();
    if (roles.getRole() instanceof Leader leader) {
      if (leader.hasSession()) {
        catchUp.onSessionActive();
      }
      leader.onTick().ifPresent(reason -> resignLeadership(leader, reason));
    } else {
      election.onTick();
      if (replica.storeHealth != StoreHealth.INTACT || log.countEntriesToReplay() > 0) {
        // A disk's damage or a restart delays all replicas, whose backlogs would exceed the heap.
        log.evictCommittedEntries();
      }
    }
  }

  /** Until a term from the granted one on has a commit, a reboot waits for demoted replicas. */
  private void skipUnusedTakeover() {
    long takeoverTerm = replica.record.getTakeoverTerm();
    if (roles.getRole() instanceof Leader leader && takeoverTerm > getTerm()) {
      resignLeadership(leader, "the record grants a takeover in term " + takeoverTerm);
      replica.enterTerm(takeoverTerm);
    }
  }

  public void onTimer() {
    election.continueCampaign();
  }

  /** Lets a restart apply the committed entries before it receives a leader message. */
  public void saveCommitIndex() {
    log.saveCommitIndex();
    output.requestFlush();
  }

  public void onConnectionReset(int nodeId) {
    if (Configurations.getNodeIds(Configurations.getAllVoters(getConfiguration()))
        .contains(nodeId)) {
      suspicionEndTick = replica.tickCount + SUSPICION_TICKS;
    }
    if (roles.getRole() instanceof Leader leader) {
      leader.onConnectionReset(nodeId);
    } else if (roles.getRole() instanceof Follower(ReplicaId leaderId)) {
      // Without a leader, the follower is waiting for the candidate that it voted for.
      ReplicaId awaited = leaderId != null ? leaderId : log.getHardState().getVote();
      // A node can have two connections, and the second reset must not postpone the campaign.
      if (awaited.getNodeId() == nodeId
          && awaited.getDiskId() != 0
          && !election.isCampaignScheduled()) {
        election.suspectLeader("the connection to node " + nodeId + " was reset");
      }
    }
  }

  /** Tells the other members of a planned stop, so that they do not take it for a failure. */
  public void announceStop() {
    stopNotices.announceStop();
  }

  /**
   * Whether the stop should wait, because the group may be about to demote a failed voter. A group
   * without a leader counts only if {@code expectsElection}.
   */
  public boolean isAwaitingDemotion(boolean expectsElection) {
    if (!recovery.isAdmitted()
        || !replica.isVoter()
        || replica.stoppingReplicas.stream().anyMatch(this::isOtherVoter)) {
      return false;
    }
    boolean isLeaderInformed = roles.getLeaderId() != null && replica.tickCount >= suspicionEndTick;
    boolean mayHaveFailure =
        isLeaderInformed
            ? stopNotices.isAwaitingAnswers(replica.settings.getElectionTicks() + SUSPICION_TICKS)
            : expectsElection;
    return (isLeaderInformed && replica.demotionPending)
        || (mayHaveFailure && MembershipChange.permitsDemotion(log.getCommittedConfiguration()));
  }

  /** A replica that was replaced or removed never restarts, so its stop notice stays. */
  private boolean isOtherVoter(ReplicaId id) {
    return !id.equals(replica.id) && Configurations.getAllVoters(getConfiguration()).contains(id);
  }

  /** Starts the transfer of the leadership without waiting for a tick. */
  public void handOverLeadership() {
    replica.handoverDue = true;
    if (roles.getRole() instanceof Leader leader) {
      leader.startTransferIfRequired();
    }
  }

  /** An operator asserts that the disk is not an old copy. */
  public void confirmDisk() {
    advanceRecovery(recovery::confirmDisk);
  }

  /**
   * An operator asserts that node {@code nodeId} is stopped, and that the disks of the other nodes
   * are not old copies. A group without a leader that has a voter there elects one among all its
   * members, the demoted ones included. With {@code acceptsDataLoss}, fewer voters suffice instead.
   */
  public void continueWithout(int nodeId, boolean acceptsDataLoss) {
    List<ReplicaId> voters = Configurations.getAllVoters(getConfiguration());
    if (roles.getLeaderId() == null
        && nodeId != replica.id.getNodeId()
        && Configurations.getNodeIds(voters).contains(nodeId)) {
      replica.includesDemoted = true;
      if (acceptsDataLoss) {
        replica.lostNodeIds.add(nodeId);
      }
    }
  }

  /** Returns the heap that a follower's backlog occupies. A leader limits its own proposals. */
  public long getBacklogBytes() {
    return roles.getRole() instanceof Leader ? 0 : log.getBacklogBytes();
  }

  /** See {@link LocalConditions#getMemoryShareBytes}. */
  public long getMemoryShareBytes() {
    return replica.conditions.getMemoryShareBytes();
  }

  /** The store holds the entries up to {@code index}. */
  public void onApplied(long index) {
    log.advanceAppliedIndex(
        index, Math.min(replica.settings.entryCacheBytes(), getMemoryShareBytes() / 2));
    // Each cached entry lengthens a young collection, and no replica needs these again.
    log.getCache().evictEntries(Math.min(index, replica.retainedIndex), 0);
    if (roles.getRole() instanceof Leader leader) {
      leader.onApplied();
    }
  }

  /** The store was replaced by one that is durable at {@code state}. */
  public void onSnapshotInstalled(RaftAppliedState state) {
    replica.storeHealth = StoreHealth.INTACT;
    replica.acceptsRepairBacklog = false;
    log.alignWithStore(state);
    log.saveCommitIndex();
    advanceRecovery(() -> recovery.admitIfPromoted(state.getConfiguration()));
    output.requestFlush();
  }

  public StoreHealth getStoreHealth() {
    return replica.storeHealth;
  }

  /** Whether the store is unreadable, and no other replica exists, not even a demoted one. */
  public boolean isIrreparable() {
    return !isClosed()
        && replica.isIrreparableAmong(
            Configurations.getAllMembers(getNewestCommittedConfiguration()));
  }

  /** A damaged follower applies nothing, so that the leader's snapshot is not behind its store. */
  public boolean canApplyEntries() {
    return switch (replica.storeHealth) {
      case INTACT -> !isClosed();
      case DAMAGED -> roles.getRole() instanceof Leader;
      case UNREADABLE -> false;
    };
  }

  /**
   * With {@link StoreHealth#UNREADABLE}, any session ends before the result of the read arrives.
   */
  public void onStoreDamaged(StoreHealth health) {
    if (health.compareTo(replica.storeHealth) > 0) {
      replica.acceptsRepairBacklog |= replica.storeHealth == StoreHealth.INTACT;
      replica.storeHealth = health;
      if (health == StoreHealth.UNREADABLE && roles.getRole() instanceof Leader leader) {
        resignLeadership(leader, "a read of its store has failed");
      }
    }
  }

  /** The entry at {@code index} cannot be read from the log, but the store holds its effects. */
  public void onAppliedEntryCorrupt(long index) {
    replica.corruptIndex = Math.max(replica.corruptIndex, index);
  }

  /** If the peer has installed the snapshot, it needs the log above {@code retainedIndex}. */
  public void onSnapshotFailed(long transferId, long retainedIndex) {
    if (roles.getRole() instanceof Leader leader) {
      leader.onSnapshotFailed(transferId, retainedIndex);
    }
  }

  /** {@code entries} is empty if the first one was compacted or is not yet written. */
  public void onEntriesRead(Effect.ReadEntries request, List<LogEntry> entries) {
    if (roles.getRole() instanceof Leader leader) {
      leader.onEntriesRead(request, entries);
    }
  }

  /**
   * {@code message} is addressed to this replica, and is not an admission query. The driver handles
   * the body of a snapshot message afterwards, if the message belongs to the current term.
   */
  public void onMessage(RaftMessage message) {
    if (message.getTerm() > getTerm() && !message.getVoteRequest().getPreVote()) {
      adoptTerm(message);
    }
    ReplicaId sender = message.getSender();
    switch (message.getBodyCase()) {
      case VOTE_REQUEST -> {
        // The command has not reached a demoted replica that started later.
        replica.includesDemoted |=
            message.getVoteRequest().getIncludesDemoted() && roles.getLeaderId() == null;
        advanceRecovery(
            () -> recovery.onVoteRequest(sender, message.getVoteRequest().getConfiguration()));
        election.onVoteRequest(message);
      }
      case VOTE_RESPONSE -> election.onVoteResponse(sender, message.getVoteResponse());
      case ADMISSION_ANSWER ->
          advanceRecovery(() -> recovery.onAnswer(sender, message.getAdmissionAnswer()));
      case APPEND, HEARTBEAT, SNAPSHOT_CHUNK, TIMEOUT_NOW -> onLeaderMessage(message);
      case RESIGNATION -> {
        if (message.getTerm() == getTerm() && sender.equals(roles.getLeaderId())) {
          election.suspectLeader("the leader resigned");
        }
      }
      case FOLLOWER_STATUS, SNAPSHOT_ACK -> {
        if (roles.getRole() instanceof Leader leader && message.getTerm() == getTerm()) {
          leader.onPeerMessage(message);
        }
      }
      case STOP_NOTICE -> stopNotices.onNotice(sender, message.getStopNotice());
      case STOP_QUERY -> stopNotices.onQuery(sender);
      case TOKEN_REQUEST -> peerTokens.onRequest(sender, message.getTokenRequest());
      case TOKEN_RESPONSE -> peerTokens.onResponse(sender, message.getTokenResponse());
      case ABSENCE -> election.onAbsence(sender, message.getAbsence());
      case ADMISSION_QUERY, RESUMPTION, BODY_NOT_SET -> {}
    }
  }

  private void adoptTerm(RaftMessage message) {
    String reason =
        "node %d is in term %d".formatted(message.getSender().getNodeId(), message.getTerm());
    if (roles.getRole() instanceof Leader leader && message.hasFollowerStatus()) {
      // The higher term may have no leader, and the other followers still trust this one.
      resignLeadership(leader, reason);
    } else {
      roles.becomeFollower(reason);
    }
    replica.enterTerm(message.getTerm());
  }

  private void resignLeadership(Leader leader, String reason) {
    leader.sendResignations();
    roles.becomeFollower(reason);
  }

  private void onLeaderMessage(RaftMessage message) {
    ReplicaId sender = message.getSender();
    if (message.getTerm() < getTerm()) {
      output.sendMessage(
          createMessage(sender).setFollowerStatus(FollowerStatus.getDefaultInstance()));
      return;
    }
    if (!sender.equals(roles.getLeaderId())) {
      roles.transitionTo(new Follower(sender), "node " + sender.getNodeId() + " leads this term");
    }
    election.onLeaderContact();
    if (logReceiver.term != getTerm()) {
      logReceiver = new LogReceiver(replica, recovery, election);
    }
    if (message.hasAppend()) {
      logReceiver.onAppend(sender, message.getAppend());
    } else if (message.hasHeartbeat()) {
      replica.demotionPending = message.getHeartbeat().getDemotionPending();
      catchUp.onHeartbeat(message.getHeartbeat().getCommitIndex());
      replica.storedIndexByPeer.merge(sender, message.getHeartbeat().getCommitIndex(), Math::max);
      logReceiver.onHeartbeat(sender, message.getHeartbeat());
      if (catchUp.isCaughtUp()) {
        recovery.onCaughtUp();
      }
    } else if (message.hasTimeoutNow() && election.canCampaign()) {
      logReceiver.updateCommitIndex(message.getTimeoutNow().getCommitIndex());
      election.startElection("node " + sender.getNodeId() + " transfers the leadership");
    }
  }

  /** Returns this replica's state, without the fields that identify the query. */
  public AdmissionAnswer.Builder createAdmissionAnswer(ReplicaId asker) {
    return recovery
        .createAnswer()
        .setAskerStoredIndex(replica.storedIndexByPeer.getOrDefault(asker, 0L));
  }

  /**
   * The sender of {@code query} has restarted, and may have lost entries that it acknowledged. If
   * the query revokes its previous token, {@code onRevoked} runs once that is durable.
   */
  public void onAdmissionQuery(RaftMessage query, Runnable onRevoked) {
    replica.stoppingReplicas.remove(query.getSender());
    if (peerTokens.onAdmissionQuery(query.getSender(), query.getAdmissionQuery().getTokenId())) {
      output.runAfterSync(onRevoked);
    }
    if (roles.getRole() instanceof Leader leader) {
      leader.onPeerMessage(query);
    }
  }

  /** Runs {@code step}, and campaigns if it has admitted this replica. */
  private void advanceRecovery(Runnable step) {
    boolean wasAdmitted = recovery.isAdmitted();
    step.run();
    if (!wasAdmitted && recovery.isAdmitted()) {
      election.campaignIfFirstInRank();
    }
  }

  /** Sends the entries of one loop iteration together. Returns null if the log needs no sync. */
  public @Nullable PendingSync flushOutput() {
    List<Runnable> continuations = output.beginFlush();
    if (roles.getRole() instanceof Leader leader) {
      leader.flushOutput();
    }
    return isClosed() || (!log.isSyncRequired() && continuations.isEmpty())
        ? null
        : new PendingSync(log.beginSync(), continuations);
  }

  /** Call it in the order in which {@link #flushOutput} returned the syncs. */
  public void onSynced(PendingSync sync) {
    if (isClosed()) {
      return;
    }
    sync.advanceDurableIndex.run();
    sync.continuations.forEach(Runnable::run);
    if (roles.getRole() instanceof Leader leader) {
      leader.advanceCommitIndex();
      return;
    }
    ReplicaId leaderId = roles.getLeaderId();
    if (leaderId != null) {
      logReceiver.acknowledgeDurableEntries(leaderId);
    }
    output.addEffect(Effect.Signal.APPLY_ENTRIES);
  }

  @Override
  public String toString() {
    return replica.toString();
  }
}
