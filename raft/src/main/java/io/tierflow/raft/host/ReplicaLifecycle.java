package io.tierflow.raft.host;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.Absence;
import io.tierflow.protocol.schema.RaftMessage.AdmissionAnswer;
import io.tierflow.protocol.schema.RaftMessage.FollowerStatus;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.MetadataConfirmation;
import io.tierflow.raft.api.Role;
import io.tierflow.raft.core.Configurations;
import io.tierflow.raft.core.RaftCore;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.raft.store.StoreQueue;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.StoreDamage;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, creates and deletes the local replica of one group, and answers for the replicas of that
 * group that do not exist on this disk. A deleted replica leaves a tombstone in the hard state, so
 * that outdated metadata cannot create it again.
 */
final class ReplicaLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLifecycle.class);

  /** The removed epoch in the tombstone of a retired group. */
  private static final long RETIRED_EPOCH = Long.MAX_VALUE;

  private final HostServices host;
  private final int groupId;
  private final StoreQueue storeQueue;
  private final GroupLog log;
  private @Nullable Replica replica;
  private @Nullable Group group;

  /** A replica is being opened, created or deleted. All messages are dropped meanwhile. */
  private boolean busy;

  private boolean flushRequested;
  private boolean diskConfirmed;
  private MetadataConfirmation evidence;

  /** 0 unless this node has reported the absence of a voter. */
  private long resumptionNonce;

  private record OpenedStore(
      KeyValueStore store, RaftAppliedState applied, @Nullable StoreDamage damage) {}

  ReplicaLifecycle(HostServices host, int groupId, MetadataConfirmation evidence) {
    this.evidence = evidence;
    this.host = host;
    this.groupId = groupId;
    storeQueue = new StoreQueue(host.context);
    log = host.logSession.openLog(groupId, this::onFlushRequested);
  }

  @Nullable Replica getReplica() {
    return replica;
  }

  boolean isBusy() {
    return busy;
  }

  /** Opens the recovered replica, or completes a deletion that a crash may have interrupted. */
  void recoverReplica() {
    if (getHardState().hasReplica()) {
      openReplica(host.settings.plainRestarts());
    } else {
      resetStorage(getHardState(), null, this::finishTransition);
    }
  }

  /** Defers the work, because a leader session's callback may be on the stack. */
  void setGroup(Group newGroup) {
    if (!newGroup.equals(group)) {
      group = newGroup;
      host.context.loop().execute(this::reconcileReplica);
    }
  }

  /** Follows the reconciliation of the record that {@code newEvidence} confirms. */
  void confirmRecord(MetadataConfirmation newEvidence) {
    host.context
        .loop()
        .execute(() -> {
          evidence = newEvidence;
          reconcileReplica();
        });
  }

  /**
   * Starts the group again with an empty log, if its only replica was on an earlier disk of this
   * node, or on a later state of this disk. The new epoch excludes that replica and every learner.
   */
  void discardLostReplica() {
    Group current = group;
    if (busy || current == null || !hasLostOnlyReplica(current)) {
      return;
    }
    LOG.warn(
        "Group {}: node {} replaces the only replica, which is lost, by an empty one",
        groupId,
        host.context.nodeId());
    long epoch = current.getTarget().getEpoch() + 1;
    ReplicaId id =
        ReplicaId.newBuilder()
            .setNodeId(host.context.nodeId())
            .setDiskId(host.diskId)
            .setEpoch(epoch)
            .build();
    closeLearner(
        "the group starts again",
        () -> createReplica(id, Assignment.newBuilder().setEpoch(epoch).addReplicas(id).build()));
  }

  private boolean hasLostOnlyReplica(Group current) {
    if (ReplicaHost.hasLostOnlyReplica(current, host.context.nodeId(), host.diskId)) {
      return replica == null || replica.getStatus().role() == Role.LEARNER;
    }
    return replica != null && replica.getCore().isLostOnlyReplica();
  }

  void confirmDisk() {
    if (replica != null) {
      replica.deliverInput(RaftCore::confirmDisk);
    } else {
      diskConfirmed = busy;
    }
  }

  private HardState getHardState() {
    return Objects.requireNonNullElse(log.getHardState(), HardState.getDefaultInstance());
  }

  private void onFlushRequested() {
    flushRequested = replica == null;
    if (replica != null) {
      replica.requestStoreFlush();
    }
  }

  private void finishTransition() {
    busy = false;
    diskConfirmed = false;
    reconcileReplica();
  }

  private void reconcileReplica() {
    applyRecord();
    if (!busy && replica != null) {
      replica.deliverInput(core -> core.onRecordConfirmed(evidence));
    }
  }

  private void applyRecord() {
    Group current = group;
    if (busy || current == null) {
      return;
    }
    if (replica == null) {
      streamReplicas(current)
          .filter(id ->
              isOnThisDisk(id)
                  && id.getEpoch() > getHardState().getRemovedEpoch()
                  && !current.getRetired())
          .findFirst()
          .ifPresent(id -> createReplica(id, current.getInitial()));
    } else if (isRemoved(replica.getCore().getId(), current)) {
      deleteReplica(
          replica,
          Configurations.fromAssignment(current.getCommitted()),
          current.getRetired() ? RETIRED_EPOCH : replica.getCore().getId().getEpoch());
    } else {
      replica.deliverInput(core -> core.onGroupChanged(current));
    }
  }

  /**
   * Returns the replicas that should exist, the oldest first. A voter is needed for its own
   * removal, even if the target dropped it before its node created it.
   */
  static Stream<ReplicaId> streamReplicas(Group group) {
    Assignment voters =
        group.getCommitted().getEpoch() == 0 ? group.getInitial() : group.getCommitted();
    return Stream.concat(
        voters.getReplicasList().stream(), group.getTarget().getReplicasList().stream());
  }

  private boolean isOnThisDisk(ReplicaId id) {
    return id.getNodeId() == host.context.nodeId() && id.getDiskId() == host.diskId;
  }

  private static boolean isRemoved(ReplicaId id, Group group) {
    return group.getRetired()
        || (group.getCommitted().getEpoch() >= id.getEpoch()
            && !group.getCommitted().getReplicasList().contains(id)
            && !group.getTarget().getReplicasList().contains(id));
  }

  /** All initial replicas write the same first entry, so it is committed from the start. */
  private void createReplica(ReplicaId id, Assignment initial) {
    boolean isInitial = initial.getReplicasList().contains(id);
    LOG.info(
        "Group {}: node {} creates {}",
        groupId,
        id.getNodeId(),
        isInitial ? "an initial voter" : "a learner");
    HardState.Builder hardState = getHardState().toBuilder().setReplica(id);
    LogEntry firstEntry = null;
    if (isInitial) {
      hardState.setTerm(1).setCommitIndex(1);
      firstEntry =
          LogEntry.newBuilder()
              .setIndex(1)
              .setTerm(1)
              .setConfiguration(Configurations.fromAssignment(initial))
              .build();
    }
    resetStorage(hardState.build(), firstEntry, () -> openReplica(false));
  }

  private void deleteReplica(Replica removed, Configuration successor, long removedEpoch) {
    LOG.info(
        "{} is deleted: the group is retired, or epoch {} excludes it",
        removed,
        successor.getEpoch());
    replica = null;
    busy = true;
    removed.deliverInput(core -> core.close("the replica was removed"));
    HardState tombstone =
        HardState.newBuilder()
            .setTerm(removed.getCore().getTerm())
            .setRemovedEpoch(removedEpoch)
            .setSuccessor(
                Configurations.selectNewer(
                    successor, removed.getCore().getNewestCommittedConfiguration()))
            .build();
    log.saveHardState(tombstone);
    host.logSession.syncLogs(() -> resetStorage(tombstone, null, this::finishTransition));
  }

  /** The hard state is written last: a replica exists only once its store and log are in place. */
  private void resetStorage(
      HardState hardState, @Nullable LogEntry firstEntry, Runnable onDurable) {
    busy = true;
    host.observer.onStoreDeleted(groupId);
    storeQueue.run(
        () -> host.stateStorage.deleteStores(groupId),
        () -> {
          // This keeps the old hard state, which may be a tombstone, until the new one replaces it.
          log.resetLog(0, 0);
          if (firstEntry != null) {
            log.appendEntry(firstEntry);
          }
          log.saveHardState(hardState);
          host.logSession.syncLogs(onDurable);
        });
  }

  private void openReplica(boolean isDiskTrusted) {
    busy = true;
    storeQueue.submitWork(
        () -> {
          KeyValueStore store = host.stateStorage.openStore(groupId);
          AtomicReference<@Nullable StoreDamage> damage = new AtomicReference<>();
          store.setDamageListener(found ->
              damage.updateAndGet(known -> known != null && known.hasFailedRead() ? known : found));
          RaftAppliedState applied = StoreRecords.readAppliedState(store);
          return new OpenedStore(store, applied, damage.get());
        },
        opened -> {
          StoreDamage damage = findDamage(opened);
          Replica newReplica =
              new Replica(
                  host,
                  groupId,
                  log,
                  storeQueue,
                  opened.store(),
                  selectStartPosition(opened),
                  isDiskTrusted || (diskConfirmed && isOnThisDisk(getHardState().getReplica())));
          replica = newReplica;
          if (damage != null) {
            newReplica.onStoreDamaged(damage);
          }
          if (flushRequested) {
            onFlushRequested();
          }
          finishTransition();
          if (!newReplica.getCore().isClosed()) {
            newReplica.deliverInput(RaftCore::start);
          }
        });
  }

  /**
   * Returns the position from which the replica continues. If the store has lost flushed writes or
   * its position is unreadable, that is the start of the log, which thus stays whole. The store's
   * configuration may be outdated, and must not decide an election. The hard state's is saved
   * before the log can drop its entry.
   */
  private RaftAppliedState selectStartPosition(OpenedStore opened) {
    long baseIndex = log.getBaseIndex();
    if (opened.applied().getIndex() >= baseIndex) {
      return opened.applied();
    }
    return RaftAppliedState.newBuilder()
        .setIndex(baseIndex)
        .setTerm(log.getTerm(baseIndex))
        .setConfiguration(getHardState().getCommittedConfiguration())
        .build();
  }

  private @Nullable StoreDamage findDamage(OpenedStore opened) {
    if (opened.applied().getIndex() >= log.getBaseIndex()) {
      return opened.damage();
    }
    return new StoreDamage(
        "the store's applied index %d is below the log's base index %d"
            .formatted(opened.applied().getIndex(), log.getBaseIndex()),
        true);
  }

  void onMessage(RaftMessage message) {
    if (busy) {
      // A replica that is still opening must not be reported as nonexistent.
      return;
    }
    boolean exists = replica != null && replica.getCore().getId().equals(message.getReceiver());
    if (message.hasAdmissionQuery()) {
      answerQuery(message, exists);
    } else if (replica != null && message.getAdmissionAnswer().getRetired()) {
      // Replicas from old disks would otherwise form a quorum, and serve slots that have moved.
      deleteReplica(replica, message.getAdmissionAnswer().getCommitted(), RETIRED_EPOCH);
    } else if (replica != null && exists) {
      replica.onMessage(message);
    } else if (replica != null && message.getHeartbeat().hasSettled()) {
      deleteIfSuperseded(replica, message);
    } else if (message.hasVoteRequest()
        && mayResume(message.getReceiver(), message.getVoteRequest().getConfiguration())) {
      host.sendMessage(
          createReply(message).setAbsence(Absence.newBuilder().setNonce(getOrCreateNonce())));
    } else if (message.hasResumption()
        && message.getResumption().getNonce() == resumptionNonce
        && mayResume(message.getReceiver(), message.getResumption().getConfiguration())) {
      resumeReplica(message.getReceiver());
    }
  }

  /** Whether {@code id} was lost with an earlier disk, and nothing here shows its removal. */
  private boolean mayResume(ReplicaId id, Configuration configuration) {
    Configuration known =
        replica == null
            ? getHardState().getSuccessor()
            : replica.getCore().getNewestCommittedConfiguration();
    return !isOnThisDisk(id)
        && !isRetired()
        && (group == null || !isRemoved(id, group))
        && !Configurations.isNewer(known, configuration)
        && (replica == null
            || (replica.getStatus().role() == Role.LEARNER
                && isOnThisDisk(replica.getCore().getId())));
  }

  /**
   * Replaces any learner of this disk, which is created again once the group has removed {@code
   * id}. The learner has never voted, since no promotion commits without an absent voter.
   */
  private void resumeReplica(ReplicaId id) {
    LOG.warn(
        "Group {}: node {} resumes the replica of its lost disk, without which the group has no quorum",
        groupId,
        id.getNodeId());
    resumptionNonce = 0;
    closeLearner(
        "an earlier replica of this node is resumed",
        () ->
            resetStorage(
                getHardState().toBuilder().setReplica(id).build(), null, () -> openReplica(false)));
  }

  private void closeLearner(String reason, Runnable onDurable) {
    if (replica != null) {
      replica.deliverInput(core -> core.close(reason));
      replica = null;
    }
    // The tombstone keeps a restart from opening the learner without its store.
    HardState tombstone =
        getHardState().toBuilder()
            .clearReplica()
            .clearVote()
            .clearCommitIndex()
            .clearCommittedConfiguration()
            .clearHasRecoveredEntries()
            .clearPeerTokens()
            .build();
    busy = true;
    log.saveHardState(tombstone);
    host.logSession.syncLogs(onDurable);
  }

  /**
   * Frees the disk for the learner that {@code message} addresses. The metadata cannot order this
   * deletion, since no assignment commits before that learner has caught up.
   */
  private void deleteIfSuperseded(Replica local, RaftMessage message) {
    Configuration settled = message.getHeartbeat().getSettled();
    if (!isOnThisDisk(message.getReceiver())
        || local.getCore().getId().getEpoch() >= message.getReceiver().getEpoch()
        || Configurations.getAllMembers(settled).contains(local.getCore().getId())) {
      return;
    }
    if (message.getTerm() >= local.getCore().getTerm()) {
      deleteReplica(local, settled, local.getCore().getId().getEpoch());
    } else {
      // The leader of a later term may be promoting the local replica.
      host.sendMessage(
          createReply(message)
              .setTerm(local.getCore().getTerm())
              .setFollowerStatus(FollowerStatus.getDefaultInstance()));
    }
  }

  /** A replica that does not exist answers with an empty log and the configurations known here. */
  private void answerQuery(RaftMessage query, boolean exists) {
    AdmissionAnswer.Builder answer =
        replica == null
            ? AdmissionAnswer.newBuilder().setCommitted(getHardState().getSuccessor())
            : replica.getCore().createAdmissionAnswer(query.getSender());
    if (replica != null && exists) {
      Runnable retry = () -> host.context.loop().execute(() -> onMessage(query));
      replica.deliverInput(core -> core.onAdmissionQuery(query, retry));
      if (replica.getLog().hasUnsyncedRevocation()) {
        // A kill could still restore the record of the asker's previous token.
        return;
      }
    } else {
      answer
          .clearLastIndex()
          .clearLastTerm()
          .clearKnownTokens()
          .setAbsent(true)
          .setIncarnation(getOrCreateNonce());
    }
    host.sendMessage(
        createReply(query)
            .setTerm(getHardState().getTerm())
            .setAdmissionAnswer(
                answer
                    .setRetired(isRetired())
                    .setRound(query.getAdmissionQuery().getRound())
                    .setAskerIncarnation(query.getIncarnation())));
  }

  private long getOrCreateNonce() {
    if (resumptionNonce == 0) {
      resumptionNonce = host.context.random().nextLong() | 1;
    }
    return resumptionNonce;
  }

  private boolean isRetired() {
    return getHardState().getRemovedEpoch() == RETIRED_EPOCH
        || (group != null && group.getRetired());
  }

  private RaftMessage.Builder createReply(RaftMessage message) {
    return RaftMessage.newBuilder()
        .setGroupId(groupId)
        .setSender(message.getReceiver())
        .setReceiver(message.getSender());
  }
}
