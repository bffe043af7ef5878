package io.tierflow.raft.core;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Quorum arithmetic and queries on simple and joint configurations. */
public final class Configurations {
  private Configurations() {}

  public static Configuration fromAssignment(Assignment assignment) {
    return Configuration.newBuilder()
        .setEpoch(assignment.getEpoch())
        .addAllVoters(assignment.getReplicasList())
        .build();
  }

  /**
   * Returns the members before the change of a joint configuration, and otherwise its members. The
   * control group deletes a replica that is missing here, so neither a demotion nor the promotion
   * that ends it may change the result.
   */
  public static Assignment toSettledAssignment(Configuration configuration) {
    List<ReplicaId> members = getRankedMembers(configuration);
    if (!isJoint(configuration)) {
      return Assignment.newBuilder()
          .setEpoch(configuration.getEpoch())
          .addAllReplicas(members)
          .build();
    }
    // An incoming member with an identity from before the change is no learner, but was demoted.
    long epoch = configuration.getOutgoingEpoch();
    Stream<ReplicaId> earlierMembers =
        members.stream().filter(member -> member.getEpoch() <= epoch);
    return Assignment.newBuilder()
        .setEpoch(epoch)
        .addAllReplicas(
            Stream.concat(configuration.getOutgoingVotersList().stream(), earlierMembers)
                .distinct()
                .toList())
        .build();
  }

  static boolean isJoint(Configuration configuration) {
    return configuration.getOutgoingVotersCount() > 0;
  }

  /**
   * Orders by epoch and step. A joint configuration precedes the final one of its step. The result
   * of {@link #fromAssignment} lacks any demotion, so it precedes a final one that has one.
   */
  public static boolean isNewer(Configuration configuration, Configuration other) {
    if (configuration.getEpoch() != other.getEpoch()) {
      return configuration.getEpoch() > other.getEpoch();
    }
    if (configuration.getStep() != other.getStep()) {
      return configuration.getStep() > other.getStep();
    }
    return !isJoint(configuration)
        && (isJoint(other)
            || (beginsEpoch(other, configuration.getEpoch())
                && configuration.getMembersCount() > other.getMembersCount()));
  }

  /** A committed joint configuration determines this one, so all logs that have it agree on it. */
  static boolean beginsEpoch(Configuration configuration, long epoch) {
    return configuration.getEpoch() == epoch
        && configuration.getStep() == 0
        && !isJoint(configuration);
  }

  public static Configuration selectNewer(Configuration first, Configuration second) {
    return isNewer(second, first) ? second : first;
  }

  public static boolean isVoter(Configuration configuration, ReplicaId replica) {
    return configuration.getVotersList().contains(replica)
        || configuration.getOutgoingVotersList().contains(replica);
  }

  /** Returns the voters of both sets, and the demoted replicas. */
  public static List<ReplicaId> getAllMembers(Configuration configuration) {
    return Stream.concat(
            getAllVoters(configuration).stream(), configuration.getMembersList().stream())
        .distinct()
        .toList();
  }

  static List<ReplicaId> getDemoted(Configuration configuration) {
    return configuration.getMembersList().stream()
        .filter(member -> !configuration.getVotersList().contains(member))
        .toList();
  }

  /**
   * Sets the voters of {@code configuration} to {@code members} without {@code demoted}. Fewer than
   * half of {@code members} may lose their disks, so a quorum has at least half of them: two of
   * three remaining voters could both lose a commit of a group of five.
   */
  static Configuration.Builder setMembers(
      Configuration.Builder configuration, List<ReplicaId> members, List<ReplicaId> demoted) {
    List<ReplicaId> voters = members.stream().filter(member -> !demoted.contains(member)).toList();
    configuration
        .clearVoters()
        .addAllVoters(voters)
        .setQuorumSize(encodeQuorumSize(voters, Math.ceilDiv(members.size(), 2)))
        .clearMembers();
    return voters.size() < members.size() ? configuration.addAllMembers(members) : configuration;
  }

  /** Makes {@code next} the joint configuration that follows {@code current}. */
  static Configuration.Builder setOutgoing(Configuration.Builder next, Configuration current) {
    return next.addAllOutgoingVoters(current.getVotersList())
        .setOutgoingQuorumSize(current.getQuorumSize())
        .addAllOutgoingMembers(current.getMembersList())
        .setOutgoingEpoch(current.getEpoch());
  }

  /** Returns the final configuration that follows {@code joint}. */
  static Configuration.Builder clearOutgoing(Configuration joint) {
    return joint.toBuilder()
        .clearOutgoingVoters()
        .clearOutgoingQuorumSize()
        .clearOutgoingMembers()
        .clearOutgoingEpoch();
  }

  private static int encodeQuorumSize(List<ReplicaId> voters, int minQuorumSize) {
    int size = Math.min(minQuorumSize, voters.size());
    return size > decodeQuorumSize(voters, 0) ? size : 0;
  }

  private static int decodeQuorumSize(List<ReplicaId> voters, int encodedSize) {
    return Math.max(voters.size() / 2 + 1, encodedSize);
  }

  /** Returns the voters of the incoming set and the demoted replicas, in rank order. */
  static List<ReplicaId> getRankedMembers(Configuration configuration) {
    return configuration.getMembersCount() > 0
        ? configuration.getMembersList()
        : configuration.getVotersList();
  }

  /** Whether half of all members, demoted ones included, can be a quorum. */
  public static boolean hasMinorityQuorum(Configuration configuration) {
    List<ReplicaId> members = getAllMembers(configuration);
    return hasQuorum(configuration, members.subList(0, members.size() / 2)::contains);
  }

  /** Whether every quorum contains {@code replica}. */
  static boolean isInEveryQuorum(Configuration configuration, ReplicaId replica) {
    return isVoter(configuration, replica) && blocksEveryQuorum(configuration, replica::equals);
  }

  /** Whether every quorum contains a voter that satisfies {@code isMissing}. */
  static boolean blocksEveryQuorum(Configuration configuration, Predicate<ReplicaId> isMissing) {
    return !hasQuorum(configuration, isMissing.negate());
  }

  /**
   * Makes all members of each set voters again, if its quorums are majorities of those members. All
   * quorums of the result then intersect those of any other replica, whether that includes its
   * demoted members or not. See journal/continue-without.md.
   */
  public static Configuration includeDemoted(Configuration configuration) {
    Configuration.Builder next = configuration.toBuilder();
    List<ReplicaId> members = configuration.getMembersList();
    if (hasOnlyMajorityQuorums(
        configuration.getVotersList(), configuration.getQuorumSize(), members)) {
      setMembers(next, getRankedMembers(configuration), List.of());
    }
    List<ReplicaId> outgoing = configuration.getOutgoingMembersList();
    if (!outgoing.isEmpty()
        && hasOnlyMajorityQuorums(
            configuration.getOutgoingVotersList(),
            configuration.getOutgoingQuorumSize(),
            outgoing)) {
      next.clearOutgoingVoters()
          .addAllOutgoingVoters(outgoing)
          .clearOutgoingQuorumSize()
          .clearOutgoingMembers();
    }
    return createStepIfChanged(configuration, next);
  }

  private static boolean hasOnlyMajorityQuorums(
      List<ReplicaId> voters, int encodedQuorumSize, List<ReplicaId> members) {
    return decodeQuorumSize(voters, encodedQuorumSize) > members.size() / 2;
  }

  /** Whether {@code replica} belongs to a set in which it has no vote. */
  static boolean isDemoted(Configuration configuration, ReplicaId replica) {
    return getDemoted(configuration).contains(replica)
        || (configuration.getOutgoingMembersList().contains(replica)
            && !configuration.getOutgoingVotersList().contains(replica));
  }

  static boolean hasDemoted(Configuration configuration) {
    return configuration.getMembersCount() > 0 || configuration.getOutgoingMembersCount() > 0;
  }

  /** Whether the control group may let the demoted replicas vote. See journal/arbiter.md. */
  public static boolean isArbitrated(Configuration configuration) {
    return configuration.getIsArbitrated() && hasDemoted(configuration);
  }

  /** Whether {@code replica} may have been admitted without the answers of all voters. */
  static boolean isAdmissibleByWitnesses(Configuration configuration, ReplicaId replica) {
    return isArbitrated(configuration) && getDemoted(configuration).contains(replica);
  }

  /**
   * Demotes voters on the nodes {@code nodeIds} in each set, and shrinks its quorum by as many. The
   * smaller quorum must intersect all quorums of the set, so that it loses no entry and repeats no
   * term. That excludes one of two or four voters, and two of three that all form the quorum.
   */
  static Configuration excludeLostNodes(Configuration configuration, Set<Integer> nodeIds) {
    Configuration.Builder next = configuration.toBuilder();
    List<ReplicaId> excluded =
        findExcludable(configuration.getVotersList(), configuration.getQuorumSize(), nodeIds);
    setMembers(
        next,
        getRankedMembers(configuration),
        Stream.concat(getDemoted(configuration).stream(), excluded.stream()).toList());
    next.setQuorumSize(
        encodeQuorumSize(next.getVotersList(), configuration.getQuorumSize() - excluded.size()));
    List<ReplicaId> outgoing = new ArrayList<>(configuration.getOutgoingVotersList());
    List<ReplicaId> excludedOutgoing =
        findExcludable(outgoing, configuration.getOutgoingQuorumSize(), nodeIds);
    outgoing.removeAll(excludedOutgoing);
    next.clearOutgoingVoters()
        .addAllOutgoingVoters(outgoing)
        .setOutgoingQuorumSize(
            encodeQuorumSize(
                outgoing, configuration.getOutgoingQuorumSize() - excludedOutgoing.size()));
    return createStepIfChanged(configuration, next);
  }

  private static Configuration createStepIfChanged(
      Configuration configuration, Configuration.Builder next) {
    return next.build().equals(configuration)
        ? configuration
        : next.setStep(configuration.getStep() + 1).clearAnnounced().build();
  }

  private static List<ReplicaId> findExcludable(
      List<ReplicaId> voters, int encodedQuorumSize, Set<Integer> nodeIds) {
    return getNodeIds(voters).size() == voters.size()
        ? voters.stream()
            .filter(voter -> nodeIds.contains(voter.getNodeId()))
            .limit(2L * decodeQuorumSize(voters, encodedQuorumSize) - voters.size() - 1)
            .toList()
        : List.of();
  }

  /** Returns the voters of both sets in rank order, the outgoing ones last. */
  public static List<ReplicaId> getAllVoters(Configuration configuration) {
    if (!isJoint(configuration)) {
      return configuration.getVotersList();
    }
    return Stream.concat(
            configuration.getVotersList().stream(), configuration.getOutgoingVotersList().stream())
        .distinct()
        .toList();
  }

  public static boolean hasQuorum(Configuration configuration, Predicate<ReplicaId> isSupporter) {
    return getQuorumValue(configuration, voter -> isSupporter.test(voter) ? 1 : 0) == 1;
  }

  /** Returns the highest value that a quorum has reached, or 0 if there is no voter. */
  static long getQuorumValue(Configuration configuration, ToLongFunction<ReplicaId> getValue) {
    long value =
        getSetValue(configuration.getVotersList(), configuration.getQuorumSize(), getValue);
    if (!isJoint(configuration)) {
      return value;
    }
    List<ReplicaId> outgoing = configuration.getOutgoingVotersList();
    return Math.min(value, getSetValue(outgoing, configuration.getOutgoingQuorumSize(), getValue));
  }

  private static long getSetValue(
      List<ReplicaId> voters, int encodedQuorumSize, ToLongFunction<ReplicaId> getValue) {
    if (voters.isEmpty()) {
      return 0;
    }
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = getValue.applyAsLong(voters.get(i));
    }
    Arrays.sort(values);
    return values[values.length - decodeQuorumSize(voters, encodedQuorumSize)];
  }

  public static List<Integer> getNodeIds(List<ReplicaId> replicas) {
    return replicas.stream().map(ReplicaId::getNodeId).distinct().toList();
  }
}
