package io.tierflow.raft.host;

import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.Resignation;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The leader role for one term: it appends entries, commits them and confirms its term. */
final class Leader {
  private static final long MAX_UNAPPLIED_BYTES = 16 << 20;
  private static final long MAX_UNAPPLIED_ENTRIES = 4_096;

  final Replica replica;
  final LeadershipTransfer transfer;
  private final ReplicaLog log;
  private final MembershipChange membershipChange;

  /** The index of the first entry of this term. */
  private final long firstIndex;

  /** The other voters, and the learners. */
  private final List<PeerReplicator> peers = new ArrayList<>();

  private @Nullable TermSession session;

  /** Every message carries the newest quorum round, and every response the newest one received. */
  private long round;

  private long attemptCount;

  Leader(Replica replica) {
    this.replica = replica;
    log = replica.log;
    firstIndex = log.getLastIndex() + 1;
    transfer = new LeadershipTransfer(this, replica);
    membershipChange = new MembershipChange(this, replica);
  }

  void start() {
    updatePeers();
    appendEntry(LogEntry.newBuilder());
  }

  void close(String reason) {
    peers.forEach(PeerReplicator::close);
    if (session != null) {
      session.endSession(reason);
    }
  }

  /** Steps down and notifies the followers, which then need not wait for their election timeout. */
  void resignLeadership(String reason) {
    for (PeerReplicator peer : peers) {
      replica.host.sendMessage(
          replica.createMessage(peer.id).setResignation(Resignation.getDefaultInstance()));
    }
    replica.becomeFollower(reason);
  }

  boolean hasSession() {
    return session != null;
  }

  /** Whether the configuration is committed, and no change of an earlier term can still commit. */
  boolean isConfigurationSettled() {
    return hasSession() && log.getConfigurations().isLatestCommitted();
  }

  boolean isAcceptingProposals() {
    return !transfer.isActive()
        && log.getLastIndex() - replica.applier.getAppliedIndex() < MAX_UNAPPLIED_ENTRIES
        && !replica.exceedsUnappliedBytes(MAX_UNAPPLIED_BYTES);
  }

  List<PeerReplicator> getPeers() {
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

  /** Returns the index above which some peer that is catching up still needs the log. */
  long getRetainedIndex() {
    return peers.stream().mapToLong(PeerReplicator::getRetainedIndex).min().orElse(Long.MAX_VALUE);
  }

  long getRound() {
    return round;
  }

  long startRound() {
    replica.requestOutput();
    return ++round;
  }

  /** Returns a positive number that is higher than all earlier ones of this term. */
  long createAttempt() {
    return ++attemptCount;
  }

  long appendEntry(LogEntry.Builder entry) {
    long index = log.getLastIndex() + 1;
    log.appendEntry(entry.setIndex(index).setTerm(replica.getTerm()).build());
    if (entry.hasConfiguration()) {
      updatePeers();
    }
    replica.requestOutput();
    return index;
  }

  /** A removed voter is dropped at once, so it never holds the entry that excludes it. */
  private void updatePeers() {
    List<ReplicaId> members =
        new ArrayList<>(Configurations.getAllVoters(replica.getConfiguration()));
    members.addAll(membershipChange.getLearners());
    members.remove(replica.id);
    for (PeerReplicator peer : List.copyOf(peers)) {
      if (!members.contains(peer.id)) {
        peer.close();
        peers.remove(peer);
      }
    }
    for (ReplicaId member : members) {
      if (findPeer(member) == null) {
        peers.add(new PeerReplicator(this, member));
      }
    }
  }

  void flushOutput() {
    peers.forEach(PeerReplicator::flushOutput);
    if (session != null) {
      // A sole voter confirms a round without any response.
      session.runConfirmations();
    }
  }

  void onTick() {
    updatePeers();
    // Precedes the heartbeats, which would otherwise follow the resignation and revoke it.
    if (getQuorumValue(1, peer -> peer.health.isInContact() ? 1 : 0) == 0) {
      resignLeadership("no quorum of admitted voters responded within the election timeout");
      return;
    }
    // The successor may lack entries that only the stalled disk holds. Others can elect without
    // them.
    if (transfer.isOverdue()
        && replica.host.isStorageStalled()
        && getQuorumValue(0, peer -> peer.health.acceptsLeadership() ? 1 : 0) == 1) {
      resignLeadership(
          "the local storage has stalled, and the transfer of the leadership timed out");
      return;
    }
    peers.forEach(PeerReplicator::onTick);
    membershipChange.advanceChange();
    transfer.onTick();
  }

  void onConnectionReset(int nodeId) {
    for (PeerReplicator peer : peers) {
      if (peer.id.getNodeId() == nodeId) {
        peer.onConnectionReset();
      }
    }
  }

  void onPeerMessage(RaftMessage message) {
    PeerReplicator peer = findPeer(message.getSender());
    if (peer != null) {
      peer.onMessage(message);
      advanceCommitIndex();
    }
  }

  /**
   * An entry commits only once it is durable on the leader too. A replica that is being admitted
   * relies on this: it reads every commit that counted it from the leader's log.
   */
  void advanceCommitIndex() {
    long durableIndex = log.getDurableIndex();
    long index =
        Math.min(durableIndex, getQuorumValue(durableIndex, PeerReplicator::getCountedIndex));
    boolean advanced = index >= firstIndex && log.advanceCommitIndex(index);
    if (session != null) {
      session.runConfirmations();
    }
    if (advanced) {
      replica.applier.requestApply();
      notifyProgress();
    }
    transfer.advanceTransfer();
  }

  long getConfirmedRound() {
    return getQuorumValue(round, PeerReplicator::getCountedRound);
  }

  private long getQuorumValue(long ownValue, ToLongFunction<PeerReplicator> getPeerValue) {
    return Configurations.getQuorumValue(
        replica.getConfiguration(),
        voter -> {
          PeerReplicator peer = findPeer(voter);
          // Every voter except the leader is a peer.
          return peer == null ? ownValue : getPeerValue.applyAsLong(peer);
        });
  }

  void onApplied() {
    if (session != null) {
      notifyProgress();
    } else if (replica.applier.getAppliedIndex() >= firstIndex) {
      session = new TermSession(this);
      session.beginSession();
    }
  }

  void notifyProgress() {
    if (session != null) {
      session.notifyProgress();
    }
  }
}
