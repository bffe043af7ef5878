package io.tierflow.raft.core;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.StopNotice;
import io.tierflow.protocol.schema.RaftMessage.StopQuery;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.List;

/**
 * Maintains {@link ReplicaState#stoppingReplicas}. A notice outlives its process, and a replica can
 * miss the next process's start. It therefore queries each sender until that withdraws the notice.
 */
final class StopNotices {
  private final ReplicaState replica;

  StopNotices(ReplicaState replica) {
    this.replica = replica;
  }

  void announceStop() {
    replica.stoppingReplicas.add(replica.id);
    getOtherMembers().forEach(this::sendNotice);
  }

  void onNotice(ReplicaId sender, StopNotice notice) {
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
        replica.output.sendMessage(
            createMessage(member).setStopQuery(StopQuery.getDefaultInstance()));
      }
    }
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
