package io.tierflow.raft.core;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives a leader's configuration to the target assignment: new replicas catch up as learners, then
 * their announcement commits, then a joint configuration, then the final one. Each step follows
 * from the log and the target, so a new leader continues where its predecessor stopped.
 */
final class MembershipChange {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipChange.class);

  private final ReplicaState replica;
  private final Peers peers;

  MembershipChange(ReplicaState replica, Peers peers) {
    this.replica = replica;
    this.peers = peers;
  }

  /** Returns the replicas of a target that is not reached yet and that are not voters. */
  List<ReplicaId> getLearners() {
    Configuration current = replica.getConfiguration();
    if (!isTargetPending(current)) {
      return List.of();
    }
    return replica.target.getReplicasList().stream()
        .filter(member -> !Configurations.isVoter(current, member))
        .toList();
  }

  /**
   * Returns the configuration that the leader must append now, if any. Requires that the current
   * one is committed, and that the leader has committed an entry of its own term.
   */
  Optional<Configuration> proposeNextConfiguration() {
    Optional<Configuration> next = findNextConfiguration().map(Configuration.Builder::build);
    next.ifPresent(this::logConfiguration);
    return next;
  }

  private Optional<Configuration.Builder> findNextConfiguration() {
    Configuration current = replica.getConfiguration();
    if (Configurations.isJoint(current)) {
      // An outgoing leader transfers the leadership instead, so a leader is always a voter.
      return current.getVotersList().contains(replica.id)
          ? Optional.of(current.toBuilder().clearOutgoingVoters().clearOutgoingEpoch())
          : Optional.empty();
    }
    Optional<Configuration.Builder> next =
        isTargetPending(current) ? findStepToTarget(current, replica.target) : Optional.empty();
    return next.or(() -> findWithdrawal(current));
  }

  /** An announced replica that has died or left the target would block the restart of any voter. */
  private Optional<Configuration.Builder> findWithdrawal(Configuration current) {
    boolean isObsolete =
        current.getAnnouncedList().stream()
            .map(peers::findPeer)
            .anyMatch(peer -> peer == null || peer.health.hasResponseTimedOut());
    return isObsolete ? Optional.of(createAnnouncement(current, List.of())) : Optional.empty();
  }

  private static Configuration.Builder createAnnouncement(
      Configuration current, List<ReplicaId> learners) {
    return current.toBuilder()
        .setStep(current.getStep() + 1)
        .clearAnnounced()
        .addAllAnnounced(learners);
  }

  /**
   * A target may restore an outgoing voter, but is void if {@code current} has already removed it.
   * Promotion admits a learner, which is safe only for an identity that has never voted.
   */
  private boolean isTargetPending(Configuration current) {
    Assignment target = replica.target;
    return target.getEpoch() > current.getEpoch()
        && target.getReplicasList().stream()
            .allMatch(member ->
                member.getEpoch() > current.getEpoch() || Configurations.isVoter(current, member));
  }

  private Optional<Configuration.Builder> findStepToTarget(
      Configuration current, Assignment target) {
    List<ReplicaId> learners = getLearners();
    List<ReplicaId> readyLearners = learners.stream().filter(this::isCaughtUp).toList();
    if (readyLearners.size() == learners.size()) {
      return beginChange(
          Configuration.newBuilder()
              .setEpoch(target.getEpoch())
              .addAllVoters(target.getReplicasList()),
          learners);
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
      return beginChange(next.addAllVoters(readyLearners), readyLearners);
    }
    return Optional.empty();
  }

  private boolean isCaughtUp(ReplicaId member) {
    PeerReplicator peer = peers.findPeer(member);
    return peer == null ? member.equals(replica.id) : peer.health.isCaughtUp();
  }

  private boolean isPresumedDead(ReplicaId member) {
    PeerReplicator peer = peers.findPeer(member);
    return peer != null && peer.health.isPresumedDead();
  }

  private Optional<Configuration.Builder> beginChange(
      Configuration.Builder next, List<ReplicaId> promotedLearners) {
    // The entry takes effect when it is appended, and would stop all commits without this quorum.
    boolean hasLiveQuorum =
        Configurations.hasQuorum(
            next.build(),
            voter -> {
              PeerReplicator peer = peers.findPeer(voter);
              return isCaughtUp(voter)
                  && (peer == null || peer.isAdmitted() || promotedLearners.contains(voter));
            });
    if (!hasLiveQuorum) {
      return Optional.empty();
    }
    // The joint configuration may reach only a learner, which then campaigns. Some voter of every
    // quorum must know of that learner, or a voter that loses its vote would not query it.
    Configuration current = replica.getConfiguration();
    if (!current.getAnnouncedList().containsAll(promotedLearners)) {
      return Optional.of(createAnnouncement(current, promotedLearners));
    }
    for (ReplicaId learner : promotedLearners) {
      PeerReplicator peer = requireNonNull(peers.findPeer(learner));
      next.addPromotedIncarnations(peer.getIncarnation());
      peer.health.onPromoted();
    }
    return Optional.of(
        next.addAllOutgoingVoters(current.getVotersList()).setOutgoingEpoch(current.getEpoch()));
  }

  private void logConfiguration(Configuration configuration) {
    LOG.info(
        "{} appends the configuration of epoch {}: voters on nodes {}, outgoing voters on nodes {},"
            + " announced learners on nodes {}",
        replica,
        configuration.getEpoch(),
        Configurations.getNodeIds(configuration.getVotersList()),
        Configurations.getNodeIds(configuration.getOutgoingVotersList()),
        Configurations.getNodeIds(configuration.getAnnouncedList()));
  }
}
