package io.tierflow.raft;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.AdmissionAnswer;
import io.tierflow.protocol.schema.RaftMessage.CreationBlocked;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.runtime.KeyValueStore;
import java.util.Objects;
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

  private final HostServices host;
  private final int groupId;
  private final StoreQueue storeQueue;
  private GroupLog log;
  private @Nullable Replica replica;
  private @Nullable Group group;

  /** A replica is being opened, created or deleted. All messages are dropped meanwhile. */
  private boolean busy;

  private boolean flushRequested;
  private boolean diskConfirmed;

  private record OpenedStore(KeyValueStore store, RaftAppliedState applied) {}

  ReplicaLifecycle(HostServices host, int groupId) {
    this.host = host;
    this.groupId = groupId;
    storeQueue = new StoreQueue(host.context);
    log = host.logSession.openLog(groupId, this::onFlushRequested);
  }

  @Nullable Replica getReplica() {
    return replica;
  }

  /** Opens the recovered replica, or completes a deletion that a crash may have interrupted. */
  void recover() {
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
      host.context.loop().execute(this::reconcile);
    }
  }

  void confirmDisk() {
    if (replica != null) {
      replica.admission.admitWithoutAnswers("an operator confirmed the disk");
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
      replica.applier.requestFlush();
    }
  }

  private void finishTransition() {
    busy = false;
    diskConfirmed = false;
    reconcile();
  }

  private void reconcile() {
    Group current = group;
    if (busy || current == null) {
      return;
    }
    if (replica == null) {
      current.getTarget().getReplicasList().stream()
          .filter(id ->
              isOnThisDisk(id)
                  && id.getEpoch() > getHardState().getRemovedEpoch()
                  && !current.getRetired())
          .findFirst()
          .ifPresent(id -> createReplica(id, current.getInitial()));
    } else if (isRemoved(replica.id, current)) {
      deleteReplica(replica, current);
    } else {
      replica.onGroupChanged(current);
    }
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

  private void deleteReplica(Replica removed, Group current) {
    LOG.info(
        "{} is deleted: {}",
        removed,
        current.getRetired()
            ? "the group is retired"
            : "epoch " + current.getCommitted().getEpoch() + " excludes it");
    replica = null;
    busy = true;
    removed.close("the replica was removed");
    HardState tombstone =
        HardState.newBuilder()
            .setTerm(removed.getTerm())
            .setRemovedEpoch(current.getRetired() ? Long.MAX_VALUE : removed.id.getEpoch())
            .setSuccessor(Configurations.fromAssignment(current.getCommitted()))
            .build();
    log.saveHardState(tombstone);
    host.logSession.sync(() -> resetStorage(tombstone, null, this::finishTransition));
  }

  /** The hard state is written last: a replica exists only once its store and log are in place. */
  private void resetStorage(
      HardState hardState, @Nullable LogEntry firstEntry, Runnable onDurable) {
    busy = true;
    storeQueue.run(
        () -> host.stateStorage.deleteStores(groupId),
        () -> {
          log.delete();
          log = host.logSession.openLog(groupId, this::onFlushRequested);
          if (firstEntry != null) {
            log.append(firstEntry);
          }
          log.saveHardState(hardState);
          host.logSession.sync(onDurable);
        });
  }

  private void openReplica(boolean isDiskTrusted) {
    busy = true;
    storeQueue.submit(
        () -> {
          KeyValueStore store = host.stateStorage.openStore(groupId);
          return new OpenedStore(store, StoreRecords.readAppliedState(store));
        },
        opened -> {
          boolean isIntact = checkStoreReachesLog(opened.applied());
          Replica newReplica =
              new Replica(
                  host,
                  groupId,
                  log,
                  storeQueue,
                  opened.store(),
                  opened.applied(),
                  isIntact && (isDiskTrusted || diskConfirmed));
          replica = newReplica;
          if (flushRequested) {
            onFlushRequested();
          }
          finishTransition();
          if (!newReplica.isClosed()) {
            newReplica.start();
          }
        });
  }

  /** Returns false if the store has lost flushed writes, which only another voter can restore. */
  private boolean checkStoreReachesLog(RaftAppliedState applied) {
    if (applied.getIndex() >= log.getBaseIndex()) {
      return true;
    }
    String problem =
        "Group %d: the store's applied index %d is below the log's base index %d"
            .formatted(groupId, applied.getIndex(), log.getBaseIndex());
    if (applied.getConfiguration().getVotersCount() == 1) {
      throw new IllegalStateException(problem + ", and the group has no other voter");
    }
    LOG.error("{}; the replica discards its log and catches up from the leader", problem);
    return false;
  }

  void onMessage(RaftMessage message) {
    if (busy) {
      // A replica that is still opening must not be mistaken for one that does not exist.
      return;
    }
    boolean exists = replica != null && replica.id.equals(message.getReceiver());
    if (message.hasAdmissionQuery()) {
      answerQuery(message, exists);
    } else if (replica != null && exists) {
      replica.onMessage(message);
    } else if (replica != null
        && message.hasHeartbeat()
        && isOnThisDisk(message.getReceiver())
        && replica.id.getEpoch() < message.getReceiver().getEpoch()) {
      host.sendMessage(
          createReply(message)
              .setTerm(message.getTerm())
              .setCreationBlocked(CreationBlocked.getDefaultInstance()));
    }
  }

  /** A replica that does not exist answers with an empty log and the configurations known here. */
  private void answerQuery(RaftMessage query, boolean exists) {
    AdmissionAnswer.Builder answer =
        replica == null
            ? AdmissionAnswer.newBuilder().setCommitted(getHardState().getSuccessor())
            : replica.admission.createAnswer();
    if (replica != null && exists) {
      replica.onAdmissionQuery(query);
    } else {
      answer.clearLastIndex().clearLastTerm();
    }
    host.sendMessage(
        createReply(query)
            .setTerm(getHardState().getTerm())
            .setAdmissionAnswer(
                answer
                    .setRound(query.getAdmissionQuery().getRound())
                    .setAskerIncarnation(query.getIncarnation())));
  }

  private RaftMessage.Builder createReply(RaftMessage message) {
    return RaftMessage.newBuilder()
        .setGroupId(groupId)
        .setSender(message.getReceiver())
        .setReceiver(message.getSender());
  }
}
