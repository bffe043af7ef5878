package io.tierflow.raft.host;

import static java.util.Objects.requireNonNull;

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
    if (!isTargetPending(current)) {
      return List.of();
    }
    return replica.getTarget().getReplicasList().stream()
        .filter(member -> !Configurations.isVoter(current, member))
        .toList();
  }

  /** Changes start one at a time, and only after a commit in the leader's own term. */
  void advanceChange() {
    if (!leader.isConfigurationSettled() || leader.transfer.isActive()) {
      return;
    }
    Configuration current = replica.getConfiguration();
    Assignment target = replica.getTarget();
    if (Configurations.isJoint(current)) {
      // An outgoing leader transfers the leadership instead, so a leader is always a voter.
      if (current.getVotersList().contains(replica.id)) {
        appendConfiguration(current.toBuilder().clearOutgoingVoters().clearOutgoingEpoch());
      }
    } else if (isTargetPending(current)) {
      approachTarget(current, target);
    }
  }

  /**
   * A target may restore an outgoing voter, but is void if {@code current} has already removed it.
   * Promotion admits a learner, which is safe only for an identity that has never voted.
   */
  private boolean isTargetPending(Configuration current) {
    Assignment target = replica.getTarget();
    return target.getEpoch() > current.getEpoch()
        && target.getReplicasList().stream()
            .allMatch(member ->
                member.getEpoch() > current.getEpoch() || Configurations.isVoter(current, member));
  }

  private void approachTarget(Configuration current, Assignment target) {
    List<ReplicaId> learners = getLearners();
    List<ReplicaId> readyLearners = learners.stream().filter(this::isCaughtUp).toList();
    if (readyLearners.size() == learners.size()) {
      beginChange(
          Configuration.newBuilder()
              .setEpoch(target.getEpoch())
              .addAllVoters(target.getReplicasList()),
          learners);
      return;
    }
    // If a replica was removed and added again before its removal committed, its disk cannot hold
    // the learner while the old identity votes. An intermediate step removes one such voter.
    List<ReplicaId> blockingVoters =
        current.getVotersList().stream()
            .filter(voter ->
                learners.stream()
                    .anyMatch(learner ->
                        learner.getDiskId() == voter.getDiskId()
                            && !readyLearners.contains(learner)))
            .toList();
    if (!blockingVoters.isEmpty()
        && readyLearners.size() + blockingVoters.size() == learners.size()) {
      Configuration.Builder next =
          Configuration.newBuilder().setEpoch(current.getEpoch()).setStep(current.getStep() + 1);
      current.getVotersList().stream()
          .filter(voter ->
              !voter.equals(blockingVoters.getFirst())
                  && (!isPresumedDead(voter) || target.getReplicasList().contains(voter)))
          .forEach(next::addVoters);
      beginChange(next.addAllVoters(readyLearners), readyLearners);
    }
  }

  private boolean isCaughtUp(ReplicaId member) {
    PeerReplicator peer = leader.findPeer(member);
    return peer == null ? member.equals(replica.id) : peer.health.isCaughtUp();
  }

  private boolean isPresumedDead(ReplicaId member) {
    PeerReplicator peer = leader.findPeer(member);
    return peer != null && peer.health.isPresumedDead();
  }

  private void beginChange(Configuration.Builder next, List<ReplicaId> promotedLearners) {
    // The entry takes effect when it is appended, and would stop all commits without this quorum.
    boolean hasLiveQuorum =
        Configurations.hasQuorum(
            next.build(),
            voter -> {
              PeerReplicator peer = leader.findPeer(voter);
              return isCaughtUp(voter)
                  && (peer == null || peer.isAdmitted() || promotedLearners.contains(voter));
            });
    if (!hasLiveQuorum) {
      return;
    }
    for (ReplicaId learner : promotedLearners) {
      PeerReplicator peer = requireNonNull(leader.findPeer(learner));
      next.addPromotedIncarnations(peer.getIncarnation());
      peer.health.onPromoted();
    }
    Configuration current = replica.getConfiguration();
    appendConfiguration(
        next.addAllOutgoingVoters(current.getVotersList()).setOutgoingEpoch(current.getEpoch()));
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
