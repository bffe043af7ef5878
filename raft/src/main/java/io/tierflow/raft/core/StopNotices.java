package io.tierflow.raft.core;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.StopNotice;
import io.tierflow.protocol.schema.RaftMessage.StopQuery;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Maintains {@link ReplicaState#stoppingReplicas}. A notice outlives its process, and a replica can
 * miss the next process's start. It therefore queries each sender until that withdraws the notice.
 */
final class StopNotices {
  private final ReplicaState replica;

  /** The replicas that have sent a notice since this one announced its stop. */
  private final Set<ReplicaId> answeredReplicas = new HashSet<>();

  private long announcementTick;

  StopNotices(ReplicaState replica) {
    this.replica = replica;
  }

  void announceStop() {
    if (replica.stoppingReplicas.add(replica.id)) {
      answeredReplicas.clear();
      announcementTick = replica.tickCount;
    }
    getOtherMembers().forEach(this::sendNotice);
    getSilentVoters().forEach(this::sendQuery);
  }

  /** Whether a voter may have failed just before the stop, too recently to be suspected. */
  boolean isAwaitingAnswers(long timeoutTicks) {
    return !replica.stoppingReplicas.contains(replica.id)
        || (replica.tickCount < announcementTick + timeoutTicks && !getSilentVoters().isEmpty());
  }

  private List<ReplicaId> getSilentVoters() {
    return Configurations.getAllVoters(replica.getConfiguration()).stream()
        .filter(voter -> !voter.equals(replica.id) && !answeredReplicas.contains(voter))
        .toList();
  }

  void onNotice(ReplicaId sender, StopNotice notice) {
    answeredReplicas.add(sender);
    if (notice.getIsWithdrawn()) {
      replica.stoppingReplicas.remove(sender);
    } else {
      replica.stoppingReplicas.add(sender);
    }
  }

  void onQuery(ReplicaId sender) {
    sendNotice(sender);
  }

  void onTick() {
    if (replica.stoppingReplicas.isEmpty()
        || replica.tickCount % replica.settings.getElectionTicks() != 0) {
      return;
    }
    for (ReplicaId member : getOtherMembers()) {
      if (replica.stoppingReplicas.contains(member)) {
        sendQuery(member);
      }
    }
  }

  private void sendQuery(ReplicaId receiver) {
    replica.output.sendMessage(
        createMessage(receiver).setStopQuery(StopQuery.getDefaultInstance()));
  }

  private void sendNotice(ReplicaId receiver) {
    boolean isStopping = replica.stoppingReplicas.contains(replica.id);
    replica.output.sendMessage(
        createMessage(receiver).setStopNotice(StopNotice.newBuilder().setIsWithdrawn(!isStopping)));
  }

  /** Without a term, the message cannot affect an election. */
  private RaftMessage.Builder createMessage(ReplicaId receiver) {
    return replica.createMessage(receiver).clearTerm();
  }

  private List<ReplicaId> getOtherMembers() {
    return Configurations.getAllMembers(replica.getConfiguration()).stream()
        .filter(member -> !member.equals(replica.id))
        .toList();
  }
}
