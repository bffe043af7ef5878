package io.tierflow.raft.core;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives a leader's configuration to the target assignment: new replicas catch up as learners, then
 * their announcement commits, then a joint configuration, then the final one. Each step follows
 * from the log and the target, so a new leader continues where its predecessor stopped.
 *
 * <p>It also demotes silent or stalled voters, so that the others can restart without them, and
 * promotes each again when it responds. See journal/demotion.md.
 */
final class MembershipChange {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipChange.class);

  private static final int MIN_VOTER_COUNT = 2;

  private final ReplicaState replica;
  private final Peers peers;

  /** Whether an operator's {@code continue-without} preceded the election. */
  private final boolean hasLostVoter;

  MembershipChange(ReplicaState replica, Peers peers) {
    this.replica = replica;
    this.peers = peers;
    hasLostVoter = replica.includesDemoted;
  }

  /** Returns the replicas of a target that is not reached yet and that are not members. */
  List<ReplicaId> getLearners() {
    Configuration current = replica.getConfiguration();
    if (!isTargetPending(current)) {
      return List.of();
    }
    return replica.target.getReplicasList().stream()
        .filter(member -> !Configurations.getAllMembers(current).contains(member))
        .toList();
  }

  /**
   * Returns the configuration that the leader must append now, if any. Requires that the current
   * one is committed, and that the leader has committed an entry of its own term.
   */
  Optional<Configuration> proposeNextConfiguration() {
    return buildProposal(findNextConfiguration());
  }

  /**
   * Has the requirements of {@link #proposeNextConfiguration}, and removes no replica: an outgoing
   * one may have the only intact store.
   */
  Optional<Configuration> proposeRepromotion() {
    Configuration current = replica.getConfiguration();
    if (!Configurations.isJoint(current)) {
      return buildProposal(findRepromotion(current));
    }
    boolean keepsAllMembers =
        Configurations.getRankedMembers(current).containsAll(Configurations.getAllMembers(current));
    return keepsAllMembers ? proposeNextConfiguration() : Optional.empty();
  }

  private Optional<Configuration> buildProposal(Optional<Configuration.Builder> builder) {
    Optional<Configuration> next = builder.map(Configuration.Builder::build);
    next.ifPresent(this::logConfiguration);
    return next;
  }

  private Optional<Configuration.Builder> findNextConfiguration() {
    Configuration current = replica.getConfiguration();
    if (Configurations.isJoint(current)) {
      // An outgoing leader transfers the leadership instead, so a leader is always a voter.
      return current.getVotersList().contains(replica.id)
          ? Optional.of(Configurations.clearOutgoing(current))
          : Optional.empty();
    }
    Optional<Configuration.Builder> next =
        isTargetPending(current) ? findStepToTarget(current, replica.target) : Optional.empty();
    return next.or(() -> findRepromotion(current))
        .or(() -> findDemotion(current))
        .or(() -> findWithdrawal(current));
  }

  /** A majority of the members remain voters: two of three, and three of five. */
  static boolean permitsDemotion(Configuration configuration) {
    return configuration.getVotersCount()
        > Configurations.getRankedMembers(configuration).size() / 2 + 1;
  }

  /** Whether a voter that stopped now would, after its restart, wait for one that has failed. */
  boolean isDemotionPending() {
    Configuration committed = replica.log.getCommittedConfiguration();
    return (permitsDemotion(committed) || Configurations.isJoint(committed))
        && Configurations.getAllVoters(committed).stream().anyMatch(this::hasFailed);
  }

  /** A stalled voter responds, so the leader keeps its role, but no promotion can commit. */
  boolean requiresTakeover() {
    Configuration current = replica.getConfiguration();
    return Configurations.isArbitrated(current)
        && peers.getQuorumValue(1, peer -> peer.health.hasWorkTimedOut() ? 0 : 1) == 0
        && Configurations.hasQuorum(Configurations.includeDemoted(current), this::isPresent);
  }

  /** A voter that has announced its stop is expected back, so no other stop waits for it. */
  private boolean hasFailed(ReplicaId voter) {
    PeerReplicator peer = peers.findPeer(voter);
    return peer != null && peer.health.isSuspected() && !replica.stoppingReplicas.contains(voter);
  }

  private Optional<Configuration.Builder> findDemotion(Configuration current) {
    if (!permitsDemotion(current)) {
      return Optional.empty();
    }
    return current.getVotersList().stream()
        .filter(voter -> isPresumedDead(voter) || permitsEarlyDemotion(voter))
        .findFirst()
        .map(voter -> Stream.concat(Configurations.getDemoted(current).stream(), Stream.of(voter)))
        .map(demoted ->
            createStep(current, Configurations.getRankedMembers(current), demoted.toList()))
        .flatMap(next -> beginChange(next, List.of()));
  }

  /**
   * With the arbiter, a demotion does not make the loss of a second voter worse. A voter that has
   * announced its stop keeps its vote, so that any majority can start after a stop of all nodes.
   */
  private boolean permitsEarlyDemotion(ReplicaId voter) {
    PeerReplicator peer = peers.findPeer(voter);
    return peer != null
        && peer.health.hasResponseTimedOut()
        && !replica.stoppingReplicas.contains(voter)
        && replica.conditions.isCoveredByArbiter(voter.getNodeId())
        && isArbitratedAfterDemoting(List.of(voter));
  }

  /**
   * A takeover may start from an uncommitted configuration. A voter that forgets it must still ask
   * the arbiter, so the decision holds until no replica is demoted.
   */
  private boolean isArbitratedAfterDemoting(List<ReplicaId> demoted) {
    Configuration current = replica.getConfiguration();
    return Configurations.hasDemoted(current)
        ? current.getIsArbitrated()
        : demoted.stream()
            .anyMatch(voter -> replica.conditions.isCoveredByArbiter(voter.getNodeId()));
  }

  /**
   * Does not wait for the catch-up: until the promotion, the loss of one more voter may stop the
   * group. The replica has voted before, so only its own queries admit it.
   */
  private Optional<Configuration.Builder> findRepromotion(Configuration current) {
    List<ReplicaId> demoted = Configurations.getDemoted(current);
    List<ReplicaId> absent = demoted.stream().filter(member -> !isPresent(member)).toList();
    return absent.size() == demoted.size()
        ? Optional.empty()
        : beginChange(createStep(current, current.getMembersList(), absent), List.of());
  }

  private static Configuration.Builder createStep(
      Configuration current, List<ReplicaId> members, List<ReplicaId> demoted) {
    return Configurations.setMembers(
        Configuration.newBuilder().setEpoch(current.getEpoch()).setStep(current.getStep() + 1),
        members,
        demoted);
  }

  /** An announced replica that has died or left the target would block the restart of any voter. */
  private Optional<Configuration.Builder> findWithdrawal(Configuration current) {
    boolean isObsolete =
        current.getAnnouncedList().stream()
            .map(peers::findPeer)
            .anyMatch(peer ->
                peer == null || peer.health.hasResponseTimedOut() || peer.health.isPresumedDead());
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
                member.getEpoch() > current.getEpoch()
                    || Configurations.getAllMembers(current).contains(member));
  }

  private Optional<Configuration.Builder> findStepToTarget(
      Configuration current, Assignment target) {
    List<ReplicaId> learners = getLearners();
    List<ReplicaId> readyLearners = learners.stream().filter(this::isCaughtUp).toList();
    List<ReplicaId> demoted = Configurations.getDemoted(current);
    if (readyLearners.size() == learners.size()) {
      Configuration.Builder next = Configuration.newBuilder().setEpoch(target.getEpoch());
      return beginChange(
          Configurations.setMembers(next, target.getReplicasList(), demoted), learners);
    }
    // A node cannot hold a learner while an older identity of it is a member: one that was added
    // again before its removal committed, or that was resumed after the loss of its disk. An
    // intermediate step removes one such member.
    List<ReplicaId> members = Configurations.getRankedMembers(current);
    List<ReplicaId> blockingMembers =
        members.stream()
            .filter(member ->
                learners.stream()
                    .anyMatch(learner ->
                        !readyLearners.contains(learner) && isBlockedBy(learner, member)))
            .toList();
    if (blockingMembers.isEmpty()
        || readyLearners.size() + blockingMembers.size() != learners.size()) {
      return Optional.empty();
    }
    Stream<ReplicaId> remaining =
        members.stream()
            .filter(member ->
                !member.equals(blockingMembers.getFirst())
                    && (!isPresumedDead(member) || target.getReplicasList().contains(member)));
    Configuration.Builder next =
        createStep(current, Stream.concat(remaining, readyLearners.stream()).toList(), demoted);
    return beginChange(next, readyLearners);
  }

  private boolean isBlockedBy(ReplicaId learner, ReplicaId member) {
    return learner.getDiskId() == member.getDiskId()
        || (learner.getNodeId() == member.getNodeId() && isPresent(member));
  }

  private boolean isPresent(ReplicaId member) {
    PeerReplicator peer = peers.findPeer(member);
    return peer == null ? member.equals(replica.id) : peer.isPresent();
  }

  private boolean isCaughtUp(ReplicaId member) {
    PeerReplicator peer = peers.findPeer(member);
    return peer == null ? member.equals(replica.id) : peer.health.isCaughtUp();
  }

  private boolean isPresumedDead(ReplicaId member) {
    PeerReplicator peer = peers.findPeer(member);
    return peer != null
        && (peer.health.isPresumedDead()
            || (hasLostVoter && peer.getIncarnation() == 0 && peer.health.hasResponseTimedOut()));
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
                  && isPresent(voter)
                  && (peer == null || peer.isAdmitted() || promotedLearners.contains(voter));
            });
    Configuration current = replica.getConfiguration();
    // Only a target may ask for a sole voter, which could not detect the rollback of its disk.
    boolean leavesSoleVoter =
        next.getVotersCount() < Math.min(MIN_VOTER_COUNT, current.getVotersCount())
            && current.getMembersCount() > 0
            && replica.target.getReplicasCount() >= MIN_VOTER_COUNT;
    if (!hasLiveQuorum || leavesSoleVoter) {
      return Optional.empty();
    }
    // The joint configuration may reach only a learner, which then campaigns. Some voter of every
    // quorum must know of that learner, or a voter that loses its vote would not query it.
    List<ReplicaId> promoted =
        next.getVotersList().stream()
            .filter(voter -> !Configurations.isVoter(current, voter))
            .toList();
    if (!current.getAnnouncedList().containsAll(promoted)) {
      return Optional.of(createAnnouncement(current, promoted));
    }
    for (ReplicaId learner : promotedLearners) {
      PeerReplicator peer = requireNonNull(peers.findPeer(learner));
      next.addPromotedIncarnations(peer.getIncarnation());
      peer.health.onPromoted();
    }
    next.setIsArbitrated(isArbitratedAfterDemoting(Configurations.getDemoted(next.build())));
    return Optional.of(Configurations.setOutgoing(next, current));
  }

  private void logConfiguration(Configuration configuration) {
    LOG.info(
        "{} appends the configuration of epoch {}: voters on nodes {}, outgoing voters on nodes {},"
            + " announced on nodes {}, demoted on nodes {}",
        replica,
        configuration.getEpoch(),
        Configurations.getNodeIds(configuration.getVotersList()),
        Configurations.getNodeIds(configuration.getOutgoingVotersList()),
        Configurations.getNodeIds(configuration.getAnnouncedList()),
        Configurations.getNodeIds(Configurations.getDemoted(configuration)));
  }
}
