package io.tierflow.raft.core;

import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The replicas to which a leader replicates: the other voters, the demoted ones and the learners.
 */
final class Peers {
  private final ReplicaState replica;
  private final TermCounters counters;
  private final List<PeerReplicator> peers = new ArrayList<>();

  Peers(ReplicaState replica, TermCounters counters) {
    this.replica = replica;
    this.counters = counters;
  }

  List<PeerReplicator> getAll() {
    return peers;
  }

  @Nullable PeerReplicator findPeer(ReplicaId id) {
    for (PeerReplicator peer : peers) {
      if (peer.id.equals(id)) {
        return peer;
      }
    }
    return null;
  }

  /** A removed voter is dropped at once, so it never holds the entry that excludes it. */
  void updateMembers(List<ReplicaId> learners) {
    List<ReplicaId> members =
        new ArrayList<>(Configurations.getAllMembers(replica.getConfiguration()));
    members.addAll(learners);
    members.remove(replica.id);
    for (PeerReplicator peer : List.copyOf(peers)) {
      if (!members.contains(peer.id)) {
        peer.close();
        peers.remove(peer);
      }
    }
    for (ReplicaId member : members) {
      if (findPeer(member) == null) {
        peers.add(new PeerReplicator(replica, counters, member));
      }
    }
  }

  /** Returns the highest value that a quorum has reached. {@code ownValue} is the leader's. */
  long getQuorumValue(long ownValue, ToLongFunction<PeerReplicator> getPeerValue) {
    return Configurations.getQuorumValue(
        replica.getConfiguration(),
        voter -> {
          PeerReplicator peer = findPeer(voter);
          // Every voter except the leader is a peer.
          return peer == null ? ownValue : getPeerValue.applyAsLong(peer);
        });
  }

  /** Whether the node of {@code peer} has a newer replica, as after the loss of its disk. */
  boolean isSuperseded(PeerReplicator peer) {
    for (PeerReplicator other : getAll()) {
      if (other.id.getNodeId() == peer.id.getNodeId() && other.id.getEpoch() > peer.id.getEpoch()) {
        return true;
      }
    }
    return false;
  }
}
