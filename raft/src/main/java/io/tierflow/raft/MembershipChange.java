package io.tierflow.raft;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives a leader's configuration to the target assignment: new replicas catch up as learners, then
 * a joint configuration commits, then the final one. Each step follows from the log and the target,
 * so a new leader continues where its predecessor stopped.
 */
final class MembershipChange {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipChange.class);

  private final Leader leader;
  private final Replica replica;

  MembershipChange(Leader leader, Replica replica) {
    this.leader = leader;
    this.replica = replica;
  }

  /** Returns the replicas of a target that is not reached yet and that are not voters. */
  List<ReplicaId> getLearners() {
    Configuration current = replica.getConfiguration();
    if (replica.getTarget().getEpoch() <= current.getEpoch()) {
      return List.of();
    }
    return replica.getTarget().getReplicasList().stream()
        .filter(member -> !Configurations.isVoter(current, member))
        .toList();
  }

  /** Changes start one at a time, and only after a commit in the leader's own term. */
  void advance() {
    if (!leader.hasSession()
        || leader.transfer.isActive()
        || !replica.log.getConfigurations().isLatestCommitted()) {
      return;
    }
    Configuration current = replica.getConfiguration();
    Assignment target = replica.getTarget();
    if (Configurations.isJoint(current)) {
      // An outgoing leader transfers the leadership instead, so a leader is always a voter.
      if (current.getVotersList().contains(replica.id)) {
        appendConfiguration(current.toBuilder().clearOutgoingVoters().clearOutgoingEpoch());
      }
    } else if (target.getEpoch() > current.getEpoch()) {
      List<PeerReplicator> learners =
          leader.getPeers().stream()
              .filter(peer -> !Configurations.isVoter(current, peer.id))
              .toList();
      if (learners.stream().allMatch(learner -> learner.health.isCaughtUp())) {
        beginChange(target.getEpoch(), target.getReplicasList(), learners);
      } else if (target.getEpoch() - 1 > current.getEpoch()) {
        removeBlockingReplicas(learners, target.getEpoch() - 1);
      }
    }
  }

  /**
   * A superseded target can leave an old replica on the disk of a learner. That node deletes it
   * only when a committed configuration excludes it, so one is committed under the skipped {@code
   * epoch}.
   */
  private void removeBlockingReplicas(List<PeerReplicator> learners, long epoch) {
    List<Long> blockedDiskIds =
        learners.stream()
            .filter(PeerReplicator::isCreationBlocked)
            .map(learner -> learner.id.getDiskId())
            .toList();
    if (!blockedDiskIds.isEmpty()) {
      beginChange(
          epoch,
          replica.getConfiguration().getVotersList().stream()
              .filter(voter -> !blockedDiskIds.contains(voter.getDiskId()))
              .toList(),
          List.of());
    }
  }

  private void beginChange(
      long epoch, List<ReplicaId> voters, List<PeerReplicator> promotedLearners) {
    Configuration current = replica.getConfiguration();
    Configuration.Builder next = Configuration.newBuilder().setEpoch(epoch).addAllVoters(voters);
    // The entry takes effect when it is appended, and would stop all commits without this quorum.
    boolean hasLiveQuorum =
        Configurations.hasQuorum(
            next.build(),
            voter -> {
              PeerReplicator peer = leader.findPeer(voter);
              return peer == null
                  || promotedLearners.contains(peer)
                  || (peer.isAdmitted() && peer.health.isCaughtUp());
            });
    if (hasLiveQuorum) {
      promotedLearners.forEach(learner -> {
        next.addPromotedIncarnations(learner.getIncarnation());
        learner.health.onPromoted();
      });
      appendConfiguration(
          next.addAllOutgoingVoters(current.getVotersList()).setOutgoingEpoch(current.getEpoch()));
    }
  }

  private void appendConfiguration(Configuration.Builder configuration) {
    LOG.info(
        "{} appends the configuration of epoch {}: voters on nodes {}, outgoing voters on nodes {}",
        replica,
        configuration.getEpoch(),
        Configurations.getNodeIds(configuration.getVotersList()),
        Configurations.getNodeIds(configuration.getOutgoingVotersList()));
    leader.appendEntry(LogEntry.newBuilder().setConfiguration(configuration));
  }
}
